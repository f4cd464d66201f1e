"""Bulk work in pages, of which only as many run together as the link and the registry carry."""

import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import TypeVar

T = TypeVar("T")
U = TypeVar("U")

_INITIAL_WINDOW_PAGES = 4
_MAX_WINDOW_PAGES = 24
_TARGET_PAGE_S = 2
"""A faster page widens the window by one page, and a slower one narrows it."""


def split_into_chunks(items: Sequence[T], size: int) -> list[Sequence[T]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def map_pages(pages: Iterable[T], run_page: Callable[[T], list[U]]) -> list[U]:
    """Returns the concatenated results of `run_page`. No further page starts after an error."""
    if isinstance(pages, list) and len(pages) == 1:
        return run_page(pages[0])
    futures: list[Future[list[U]]] = []
    start_times_s: dict[Future[list[U]], float] = {}
    window_pages = _INITIAL_WINDOW_PAGES
    with ThreadPoolExecutor(_MAX_WINDOW_PAGES) as executor:
        for page in pages:
            while len(start_times_s) >= window_pages:
                for future in wait(start_times_s, return_when=FIRST_COMPLETED).done:
                    future.result()
                    step = (
                        1 if time.monotonic() - start_times_s.pop(future) < _TARGET_PAGE_S else -1
                    )
                    window_pages = min(max(window_pages + step, 1), _MAX_WINDOW_PAGES)
            futures.append(executor.submit(run_page, page))
            start_times_s[futures[-1]] = time.monotonic()
    return [result for future in futures for result in future.result()]
