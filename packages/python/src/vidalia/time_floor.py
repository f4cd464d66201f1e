"""The time of an honest operator, measured so that no faulty operator can lower it."""

import math
import time
from collections.abc import Callable
from threading import Lock

from vidalia.codec import U64_CODEC
from vidalia.errors import RefusedError, UnavailableError
from vidalia.failover.driver import Exchange, OperatorPool, UnconfirmedError, get_monotonic_ms
from vidalia.json_text import get_field

_LIFETIME_MS = 60_000
MAX_DRIFT_MS = 500
"""A larger change between the device's two clocks is a step or a suspension."""
_SLOW_MEASUREMENT_MS = 2_000
"""A slower measurement delays each live read by its duration, so it holds only this long."""
_MAX_PLAUSIBLE_LEAD_MS = 200
_UNCONFIRMED_MESSAGE = "too few operators answer to confirm the time"


class TimeFloor:
    def __init__(self, pool: OperatorPool, get_time_ms: Callable[[], int]) -> None:
        self._pool, self._get_time_ms = pool, get_time_ms
        self._lead_ms, self._origin_ms, self._expires_at_ms = 0, 0, -math.inf
        self._lock = Lock()
        self.delay_ms = 0
        """The duration of the last measurement, by which its lead can be too low."""

    def check_lead(self, timeout_s: float) -> int:
        """Returns by how much an honest operator's clock leads the device's.

        Raises `UnavailableError` if too few operators answer within `timeout_s`.
        """
        started_at_ms, deadline = get_monotonic_ms(), time.monotonic() + timeout_s
        if not self._lock.acquire(timeout=max(timeout_s, 0)):
            raise UnavailableError(_UNCONFIRMED_MESSAGE)
        try:
            now_ms = get_monotonic_ms()
            origin_ms = self._get_time_ms() - now_ms
            is_valid = (
                started_at_ms < self._expires_at_ms
                and abs(origin_ms - self._origin_ms) <= MAX_DRIFT_MS
            )
            # Concurrent calls share one measurement.
            if not is_valid:
                self._lead_ms = self._fetch_lead(deadline - time.monotonic())
                delay_ms = self._get_time_ms() - (origin_ms + now_ms)
                self.delay_ms = int(min(max(delay_ms, 0), 1_000 * timeout_s))
                is_slow = self.delay_ms > _SLOW_MEASUREMENT_MS
                lifetime_ms = _SLOW_MEASUREMENT_MS if is_slow else _LIFETIME_MS
                self._origin_ms, self._expires_at_ms = origin_ms, now_ms + lifetime_ms
            return self._lead_ms
        except (RefusedError, UnavailableError) as error:
            raise UnavailableError(f"{_UNCONFIRMED_MESSAGE}: {error}") from None
        finally:
            self._lock.release()

    def _fetch_lead(self, timeout_s: float) -> int:
        pool, samples = self._pool, dict[str, int]()

        def accept_response(status: object, api_url: str) -> int:
            unix_ms = U64_CODEC.parse_value(get_field(status, "unix_ms"), "unix_ms")
            samples[api_url] = unix_ms - self._get_time_ms()
            leads_ms, count = sorted(samples.values()), pool.agreement_count
            if len(leads_ms) >= pool.quorum:
                return leads_ms[-count]
            if len(leads_ms) >= count and leads_ms[count - 1] <= _MAX_PLAUSIBLE_LEAD_MS:
                return leads_ms[count - 1]
            raise UnconfirmedError("the time is unconfirmed")

        return pool.run_exchange(
            Exchange("/v1/status", accept_response, needs_agreement=True, timeout_s=timeout_s)
        )
