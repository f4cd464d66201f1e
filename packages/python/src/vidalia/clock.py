"""The error of the device's clock, as the operators report it; see `docs/protocol/clients.md`.

It never lowers the period that a live read requires.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from threading import Lock

from vidalia.codec import U64_CODEC
from vidalia.errors import RefusedError, UnavailableError
from vidalia.failover.driver import Exchange, OperatorPool, UnconfirmedError, get_monotonic_ms
from vidalia.json_text import get_field
from vidalia.time_floor import MAX_DRIFT_MS

_CONFIRMING_LEAD_MS = range(-2_000, 501)
"""A reported time confirms a clock that it leads by this. An HTTP date is rounded down to 1 s."""
_MAX_SPREAD_MS = 1_000
"""Largest difference between the offsets of operators that agree."""
_OFFSET_LIFETIME_MS = 10_000
"""Time after which an offset must be confirmed again."""
_SAMPLE_LIFETIME_MS = 60_000
"""Time for which an operator's reported time is extrapolated with the monotonic clock."""
_STATUS_PATH = "/v1/status"
_STATUS_TIMEOUT_S = 3


def describe_offset(offset_ms: int) -> str:
    direction = "behind" if offset_ms > 0 else "ahead of"
    seconds = abs(offset_ms) / 1_000
    return f"this device's clock is {seconds:.1f} s {direction} the operators' clocks"


class DeviceClock:
    def __init__(self, pool: OperatorPool, get_time_ms: Callable[[], int]) -> None:
        self.get_time_ms = get_time_ms
        self.offset_ms = 0
        """The operators' time minus the device's time, as last measured."""
        self.is_measured = False
        """Whether the last measurement has succeeded."""
        self._pool = pool
        self._confirmed_at_ms = -math.inf
        self._origin_ms = -math.inf
        """The device's time minus its monotonic time, at the last measurement."""
        self._measurement_lock = Lock()
        self._measurement_count = 0
        self._samples: dict[str, tuple[int, int]] = {}
        """Each operator's least delayed report: its lead over the monotonic time, and an expiry."""

    def record_operator_time(self, operator_ms: int) -> None:
        """One operator can confirm a measured offset or cause a measurement, but not set it."""
        now_ms = self.get_time_ms()
        is_confirmed = operator_ms - now_ms - self.offset_ms in _CONFIRMING_LEAD_MS
        self._confirmed_at_ms = now_ms if is_confirmed else -math.inf

    def check_offset(self) -> int:
        """Returns `offset_ms`, which is measured unless a recent response has confirmed it."""
        previous_count, now_ms = self._measurement_count, self.get_time_ms()
        has_stepped = abs(now_ms - get_monotonic_ms() - self._origin_ms) > MAX_DRIFT_MS
        if has_stepped or now_ms - self._confirmed_at_ms > _OFFSET_LIFETIME_MS:
            with self._measurement_lock:
                # Concurrent calls share one measurement. If it fails, the last offset stays.
                if self._measurement_count == previous_count:
                    self._update_offset()
                    self._measurement_count += 1
        return self.offset_ms

    def fetch_operator_time(self, monotonic_ms: int, timeout_s: float | None = None) -> int:
        """Returns a Unix time that an honest operator's clock had reached at `monotonic_ms`."""
        samples: dict[str, int] = {}

        def accept_response(status: object, api_url: str) -> int:
            unix_ms = self._record_status(status, api_url)
            samples[api_url] = unix_ms - (get_monotonic_ms() - monotonic_ms)
            if len(samples) < self._pool.quorum:
                raise UnconfirmedError("the time is unconfirmed")
            return sorted(samples.values())[-self._pool.agreement_count]

        return self._pool.run_exchange(
            Exchange(_STATUS_PATH, accept_response, needs_agreement=True, timeout_s=timeout_s)
        )

    def get_reached_time_ms(self, monotonic_ms: int) -> int:
        """Like `fetch_operator_time`, from the recent reports. Returns 0 if there are too few."""
        samples, count = self._samples.copy().values(), self._pool.agreement_count
        leads_ms = sorted(lead_ms for lead_ms, expiry_ms in samples if monotonic_ms < expiry_ms)
        return monotonic_ms + leads_ms[-count] if len(leads_ms) >= count else 0

    def _update_offset(self) -> None:
        # After a failure the last offset holds, or else each signature would wait for another.
        self.is_measured = False
        with suppress(RefusedError, UnavailableError):
            offset_ms = self._fetch_agreed_offset()
            self.offset_ms = 0 if offset_ms in _CONFIRMING_LEAD_MS else offset_ms
            self.is_measured = True
        self._confirmed_at_ms = self.get_time_ms()
        self._origin_ms = self._confirmed_at_ms - get_monotonic_ms()

    def _record_status(self, status: object, api_url: str) -> int:
        """Returns the time in `status`."""
        unix_ms = U64_CODEC.parse_value(get_field(status, "unix_ms"), "unix_ms")
        now_ms, (lead_ms, expiry_ms) = get_monotonic_ms(), self._samples.get(api_url, (0, 0))
        if expiry_ms <= now_ms or lead_ms <= unix_ms - now_ms:
            self._samples[api_url] = unix_ms - now_ms, now_ms + _SAMPLE_LIFETIME_MS
        return unix_ms

    def _fetch_agreed_offset(self) -> int:
        samples: dict[str, int] = {}

        def accept_response(status: object, api_url: str) -> int:
            samples[api_url] = self._record_status(status, api_url) - self.get_time_ms()
            for largest in samples.values():
                count = sum(0 <= largest - other <= _MAX_SPREAD_MS for other in samples.values())
                if count >= self._pool.agreement_count:
                    return largest
            raise UnconfirmedError("the time is unconfirmed")

        timeout_s = min(_STATUS_TIMEOUT_S, self._pool.timeout_s)
        return self._pool.run_exchange(
            Exchange(_STATUS_PATH, accept_response, needs_agreement=True, timeout_s=timeout_s)
        )
