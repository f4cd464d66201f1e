"""Shared HTTP calls for many threads."""

from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from threading import Lock, Thread
from typing import Generic, TypeVar

T = TypeVar("T")
U = TypeVar("U")

_MAX_WORKERS = 16


class Batcher(Generic[T, U]):
    """Runs single items at once, or in shared pages while many are open."""

    def __init__(
        self, select_page: Callable[[list[T]], list[T]], run_page: Callable[[list[T]], Sequence[U]]
    ) -> None:
        """`select_page` copies a prefix of the waiting items. `run_page` returns their results."""
        self._select_page, self._run_page = select_page, run_page
        self._items: list[T] = []
        self._futures: list[Future[U]] = []
        self._lock, self._worker_count = Lock(), 0

    def run_item(self, item: T) -> U:
        future: Future[U] = Future()
        with self._lock:
            if self._worker_count < _MAX_WORKERS:
                Thread(target=self._drain_items, daemon=True).start()
                self._worker_count += 1
            self._items.append(item)
            self._futures.append(future)
        # On Windows, Ctrl-C does not end a wait without a timeout.
        while not future.done():
            wait([future], timeout=1)
        return future.result()

    def _drain_items(self) -> None:
        while True:
            with self._lock:
                if not self._items:
                    self._worker_count -= 1
                    return
                page = self._select_page(self._items)
                futures = self._futures[: len(page)]
                del self._items[: len(page)], self._futures[: len(page)]
            try:
                results = self._run_page(page)
            except Exception as error:
                for future in futures:
                    future.set_exception(error)
            else:
                for future, result in zip(futures, results, strict=True):
                    future.set_result(result)
