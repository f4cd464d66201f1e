"""The size of a page of requests, which follows the speed of the uplink, signer and recorder."""

import time
from collections.abc import Iterator
from typing import TypeVar

from vidalia.signing import SignedRequest

T = TypeVar("T")

MAX_PAGE_REQUESTS = 400
MIN_PAGE_BYTES = 2_048
MAX_PAGE_BYTES = 62_500
"""In hex, half a second at 2 Mbit/s."""
_TARGET_UPLOAD_S = 1
"""The time that an upload may add to the latency of a call."""
_MAX_LATENCY_S = 4
_TARGET_STORAGE_S = 1
_MAX_GROWTH_FACTOR = 8
_SLOW_UPLINK_BYTES_PER_S = 12_000
"""In hex, 192 kbit/s."""
_MAX_FILLING_S = 2
"""Time after which a page is sent although it is not full, so that its requests do not expire."""


class PageSizer:
    def __init__(self, limit_bytes: float) -> None:
        self._limit_bytes, self._limit_count = limit_bytes, MAX_PAGE_REQUESTS
        self._latency_s = 0.0

    def take_page(self, entries: Iterator[T]) -> list[T]:
        """Takes no entry that is not in the page. The last one may exceed the limit of bytes."""
        page, byte_count, started_at = [], 0, time.monotonic()
        for entry in entries:
            page.append(entry)
            byte_count += len(entry.encoding) if isinstance(entry, SignedRequest) else 0
            is_full = len(page) >= self._limit_count or byte_count >= self._limit_bytes
            if is_full or time.monotonic() - started_at >= _MAX_FILLING_S:
                break
        return page

    def estimate_excess_upload_s(self, byte_count: int) -> float:
        """Returns the time that a page may need for its bytes beyond the limit."""
        return max(byte_count - self._limit_bytes, 0) / _SLOW_UPLINK_BYTES_PER_S

    def record_storage(self, request_count: int, duration_s: float) -> None:
        """`duration_s` is the time that `record_request` took for the requests of a page."""
        count = int(request_count * _TARGET_STORAGE_S / max(duration_s, 1e-6))
        self._limit_count = min(max(count, 1), MAX_PAGE_REQUESTS)

    def record_upload(self, byte_count: int, duration_s: float) -> None:
        """`duration_s` is the time from the start of a call to its response head."""
        # Smaller pages cannot shorten the duration of one that has about the minimum size.
        if byte_count < 2 * MIN_PAGE_BYTES or duration_s < self._latency_s:
            self._latency_s = min(duration_s, _MAX_LATENCY_S)
        target_s = self._latency_s + _TARGET_UPLOAD_S
        factor = target_s / max(duration_s, target_s / _MAX_GROWTH_FACTOR)
        select_limit = max if factor > 1 else min
        limit_bytes = select_limit(self._limit_bytes, factor * byte_count)
        self._limit_bytes = min(max(limit_bytes, MIN_PAGE_BYTES), MAX_PAGE_BYTES)
