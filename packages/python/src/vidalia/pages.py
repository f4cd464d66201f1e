"""Bulk work in pages, of which only as many run together as the link and the registry carry."""

import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import TypeVar

from vidalia.executor import ThreadExecutor

T = TypeVar("T")
U = TypeVar("U")

_INITIAL_WINDOW_PAGES = 4
_MAX_WINDOW_PAGES = 24
_TARGET_PAGE_S = 2
"""A faster page widens the window by one page, and a slower one narrows it."""


def split_into_chunks(items: Sequence[T], size: int) -> list[Sequence[T]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def map_pages(
    pages: Iterable[T],
    run_page: Callable[[T], list[U]],
    window_pages: int = _INITIAL_WINDOW_PAGES,
    get_time_s: Callable[[], float] | None = None,
) -> list[U]:
    """Returns the concatenated results of `run_page`. No further page starts after an error.

    It takes a page from `pages` only when that page can start. `get_time_s` replaces the clock that
    measures the duration of a page.
    """
    if isinstance(pages, list) and len(pages) == 1:
        return run_page(pages[0])

    read_clock = get_time_s or time.monotonic

    def measure_page(page: T) -> tuple[list[U], float]:
        started_at = read_clock()
        return run_page(page), read_clock() - started_at

    futures: list[Future[tuple[list[U], float]]] = []
    running: set[Future[tuple[list[U], float]]] = set()
    with ThreadExecutor(_MAX_WINDOW_PAGES) as executor:
        for page in pages:
            futures.append(executor.submit(measure_page, page))
            running.add(futures[-1])
            while len(running) >= window_pages:
                done, running = wait(running, return_when=FIRST_COMPLETED)
                for future in done:
                    step = 1 if future.result()[1] < _TARGET_PAGE_S else -1
                    window_pages = min(max(window_pages + step, 1), _MAX_WINDOW_PAGES)
    return [result for future in futures for result in future.result()[0]]
