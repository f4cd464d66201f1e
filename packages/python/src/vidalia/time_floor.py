"""The time of an honest operator, measured so that no faulty operator can lower it."""

import math
from collections.abc import Callable
from threading import Lock

from vidalia.codec import U64_CODEC
from vidalia.committee import Committee
from vidalia.errors import RefusedError, UnavailableError
from vidalia.failover.driver import Call, Exchange, UnconfirmedError, get_monotonic_ms
from vidalia.json_text import get_field
from vidalia.operator_pool import OperatorPool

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
        started_at_ms = get_monotonic_ms()
        if not self._lock.acquire(timeout=max(timeout_s, 0)):
            raise UnavailableError(_UNCONFIRMED_MESSAGE)
        try:
            drift_ms = self._get_time_ms() - get_monotonic_ms() - self._origin_ms
            # Concurrent calls share one measurement.
            if started_at_ms >= self._expires_at_ms or abs(drift_ms) > MAX_DRIFT_MS:
                self._update_lead(started_at_ms + int(1_000 * timeout_s))
            return self._lead_ms
        except (RefusedError, UnavailableError) as error:
            raise UnavailableError(f"{_UNCONFIRMED_MESSAGE}: {error}") from None
        finally:
            self._lock.release()

    def _update_lead(self, deadline_ms: int) -> None:
        # The duration of the measurement delays reads, so it excludes this one.
        self._pool.fetch_committee(deadline_ms)
        started_at_ms, device_ms = get_monotonic_ms(), self._get_time_ms()
        self._lead_ms = self._pool.run_signed_read(
            deadline_ms, lambda committee: self._fetch_lead(committee, deadline_ms)
        )
        self.delay_ms = max(min(self._get_time_ms() - device_ms, deadline_ms - started_at_ms), 0)
        lifetime_ms = _SLOW_MEASUREMENT_MS if self.delay_ms > _SLOW_MEASUREMENT_MS else _LIFETIME_MS
        self._origin_ms, self._expires_at_ms = (
            device_ms - started_at_ms,
            started_at_ms + lifetime_ms,
        )

    def _fetch_lead(self, committee: Committee, deadline_ms: int) -> int:
        samples = dict[str, int]()

        def accept_response(status: object, call: Call) -> int:
            unix_ms = U64_CODEC.parse_value(get_field(status, "unix_ms"), "unix_ms")
            samples[call.source] = unix_ms - self._get_time_ms()
            leads_ms, count = sorted(samples.values()), committee.agreement_count
            if len(leads_ms) >= committee.quorum:
                return leads_ms[-count]
            if len(leads_ms) >= count and leads_ms[count - 1] <= _MAX_PLAUSIBLE_LEAD_MS:
                return leads_ms[count - 1]
            raise UnconfirmedError(f"only {len(leads_ms)} members have signed their time")

        return self._pool.run_exchange(
            Exchange(
                "/v1/status",
                accept_response,
                needs_agreement=True,
                committee=committee,
                deadline_ms=deadline_ms,
            )
        )
