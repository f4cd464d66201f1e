"""Shared HTTP calls for many threads."""

from bisect import bisect
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from threading import Lock, Thread
from typing import Generic, TypeVar

from vidalia.errors import UnavailableError
from vidalia.failover.driver import get_monotonic_ms

T = TypeVar("T")
U = TypeVar("U")

_MAX_WORKERS = 16
_GRACE_MS = 250
"""Time after the deadline of an item in which its page may still report the cause."""
_MIN_REMAINING_MS = 1_000
"""After a page has timed out, a waiting item with less time left is not sent."""


class Batcher(Generic[T, U]):
    """Runs single items at once, or in shared pages while many are open."""

    def __init__(
        self,
        select_page: Callable[[list[T]], list[T]],
        run_page: Callable[[list[T], int], Sequence[U]],
        timeout_s: float,
    ) -> None:
        """`select_page` copies a prefix of the waiting items.

        `run_page` returns their results by a deadline, which is that of the last of them.
        """
        self._select_page, self._run_page, self._timeout_s = select_page, run_page, timeout_s
        self._deadlines_ms: list[int] = []
        self._items: list[T] = []
        self._futures: list[Future[U]] = []
        self._lock, self._worker_count = Lock(), 0

    def run_item(self, item: T) -> U:
        """Raises `UnavailableError` after the timeout, which includes the wait for a page."""
        future: Future[U] = Future()
        with self._lock:
            deadline_ms = get_monotonic_ms() + int(1_000 * self._timeout_s)
            if self._worker_count < _MAX_WORKERS:
                Thread(target=self._drain_items, daemon=True).start()
                self._worker_count += 1
            self._items.append(item)
            self._futures.append(future)
            self._deadlines_ms.append(deadline_ms)
        # On Windows, Ctrl-C does not end a wait without a timeout.
        while not future.done():
            if (remaining_ms := deadline_ms + _GRACE_MS - get_monotonic_ms()) <= 0:
                raise UnavailableError(f"no valid answer to a shared call in {self._timeout_s} s")
            wait([future], timeout=min(remaining_ms / 1_000, 1))
        return future.result()

    def _drain_items(self) -> None:
        while True:
            with self._lock:
                if not self._items:
                    self._worker_count -= 1
                    return
                page = self._select_page(self._items)
                futures, deadline_ms = self._futures[: len(page)], self._deadlines_ms[len(page) - 1]
                del self._deadlines_ms[: len(page)]
                del self._items[: len(page)], self._futures[: len(page)]
            try:
                results = self._run_page(page, deadline_ms)
            except Exception as error:
                for future in futures:
                    future.set_exception(error)
            else:
                for future, result in zip(futures, results, strict=True):
                    future.set_result(result)
            if get_monotonic_ms() >= deadline_ms:
                self._drop_expiring_items()

    def _drop_expiring_items(self) -> None:
        """Their callers report the timeout."""
        with self._lock:
            count = bisect(self._deadlines_ms, get_monotonic_ms() + _MIN_REMAINING_MS)
            del self._items[:count], self._futures[:count], self._deadlines_ms[:count]
