"""Bulk work in pages, of which only as many run together as the link and the registry carry."""

import math
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import TypeVar

from vidalia.executor import ThreadExecutor

T = TypeVar("T")
U = TypeVar("U")

_INITIAL_WINDOW_PAGES = 4
_MAX_WINDOW_PAGES = 24
_TARGET_PAGE_S = 2
"""A faster page widens the window by one page, and a slower one narrows it."""
_MAX_BUFFERED_PAGES = 64
"""Pages of a stream that are running, or complete and waiting for an earlier one."""


def split_into_chunks(items: Sequence[T], size: int) -> list[Sequence[T]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def stream_pages(
    pages: Iterable[T],
    run_page: Callable[[T], list[U]],
    window_pages: int = _INITIAL_WINDOW_PAGES,
    get_time_s: Callable[[], float] | None = None,
    max_buffered_pages: float = _MAX_BUFFERED_PAGES,
) -> Generator[U, None, None]:
    """Yields the results of `run_page` in the order of `pages`. No page starts after an error.

    It takes a page from `pages` only when that page can start. `get_time_s` replaces the clock that
    measures the duration of a page.
    """
    read_clock = get_time_s or time.monotonic

    def measure_page(page: T) -> tuple[list[U], float]:
        started_at = read_clock()
        return run_page(page), read_clock() - started_at

    buffer: deque[Future[tuple[list[U], float]]] = deque()
    running: set[Future[tuple[list[U], float]]] = set()

    def wait_for_results() -> Iterator[U]:
        nonlocal running, window_pages
        done, running = wait(running, return_when=FIRST_COMPLETED)
        for future in done:
            step = 1 if future.result()[1] < _TARGET_PAGE_S else -1
            window_pages = min(max(window_pages + step, 1), _MAX_WINDOW_PAGES)
        while buffer and buffer[0] not in running:
            yield from buffer.popleft().result()[0]

    with ThreadExecutor(_MAX_WINDOW_PAGES) as executor:
        for page in pages:
            buffer.append(executor.submit(measure_page, page))
            running.add(buffer[-1])
            while len(running) >= window_pages or len(buffer) >= max_buffered_pages:
                yield from wait_for_results()
        while buffer:
            yield from wait_for_results()


def map_pages(pages: Iterable[T], run_page: Callable[[T], list[U]]) -> list[U]:
    """Returns the results of `stream_pages`. A slow page delays no later one."""
    if isinstance(pages, list) and len(pages) == 1:
        return run_page(pages[0])
    return list(stream_pages(pages, run_page, max_buffered_pages=math.inf))
