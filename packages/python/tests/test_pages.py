from collections.abc import Iterator
from threading import Event

import pytest

from vidalia.pages import stream_pages

PAGES = range(300)


def test_buffer_at_most_64_pages_behind_stalled_one() -> None:
    results: list[int] = []
    buffered_counts: list[int] = []
    is_buffer_full = Event()

    def generate_pages() -> Iterator[int]:
        for page in PAGES:
            buffered_counts.append(page + 1 - len(results))
            yield page

    def run_page(page: int) -> list[int]:
        if page == 100 + 63:
            is_buffer_full.set()
        assert page != 100 or is_buffer_full.wait(60)
        return [page]

    for result in stream_pages(generate_pages(), run_page):
        results.append(result)
    assert (results, max(buffered_counts)) == (list(PAGES), 64)


def test_yield_no_page_after_failed_one() -> None:
    def run_page(page: int) -> list[int]:
        if page == 100:
            raise LookupError("page 100")
        return [page]

    results: list[int] = []
    with pytest.raises(LookupError, match="page 100"):
        results.extend(stream_pages(PAGES, run_page))
    assert results == list(PAGES[: min(len(results), 100)])
