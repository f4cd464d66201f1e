"""The time of an honest operator, measured so that no faulty operator can lower it."""

from collections.abc import Callable
from threading import Lock
from typing import NamedTuple

from vidalia.codec import U64_CODEC
from vidalia.committee import Committee
from vidalia.errors import RefusedError, UnavailableError
from vidalia.failover.driver import Call, Exchange, UnconfirmedError, get_monotonic_ms
from vidalia.json_text import get_field
from vidalia.operator_pool import OperatorPool

_MAX_PLAUSIBLE_LEAD_MS = 200
_UNCONFIRMED_MESSAGE = "too few operators answer to confirm the time"


class Floor(NamedTuple):
    """One measurement, as a call that began before it sees it."""

    start_ms: int
    """No earlier than an honest operator's clock at the start of the call."""
    lead_ms: int
    """By how much the operators' time led the device's at the end of the measurement."""
    delay_ms: int
    """The duration of the measurement, by which `lead_ms` can be too low."""


class _Measurement(NamedTuple):
    sequence: int
    """The number of measurements that began before this one."""
    operator_ms: int
    """No earlier than an honest operator's clock at the monotonic time `sent_at_ms`."""
    sent_at_ms: int
    lead_ms: int
    delay_ms: int


def parse_unix_ms(status: object) -> int:
    return U64_CODEC.parse_value(get_field(status, "unix_ms"), "unix_ms")


class TimeFloor:
    def __init__(self, pool: OperatorPool, get_time_ms: Callable[[], int]) -> None:
        self._pool, self._get_time_ms = pool, get_time_ms
        self._started_count = 0
        self._last: _Measurement | None = None
        self._lock = Lock()

    def measure_floor(self, timeout_s: float) -> Floor:
        """Returns a measurement that begins after this call.

        No clock of the device shows the age of an earlier one, because both stand still while a
        virtual machine is paused. Raises `UnavailableError` if too few operators answer within
        `timeout_s`.
        """
        started_at_ms, min_sequence = get_monotonic_ms(), self._started_count
        # The calls that wait here share the next measurement.
        if not self._lock.acquire(timeout=max(timeout_s, 0)):
            raise UnavailableError(_UNCONFIRMED_MESSAGE)
        try:
            if self._last is None or self._last.sequence < min_sequence:
                self._last = self._run_measurement(started_at_ms + int(1_000 * timeout_s))
            _, operator_ms, sent_at_ms, lead_ms, delay_ms = self._last
            return Floor(operator_ms - (sent_at_ms - started_at_ms), lead_ms, delay_ms)
        except (RefusedError, UnavailableError) as error:
            raise UnavailableError(f"{_UNCONFIRMED_MESSAGE}: {error}") from None
        finally:
            self._lock.release()

    def _run_measurement(self, deadline_ms: int) -> _Measurement:
        self._pool.fetch_committee(deadline_ms)
        sequence = self._started_count
        self._started_count += 1
        sent_at_ms, device_ms = get_monotonic_ms(), self._get_time_ms()
        operator_ms = self._pool.run_signed_read(
            deadline_ms, lambda committee: self._fetch_operator_time(committee, deadline_ms)
        )
        now_ms = self._get_time_ms()
        # The monotonic clock stands still while the device is suspended.
        delay_ms = max(get_monotonic_ms() - sent_at_ms, now_ms - device_ms)
        return _Measurement(sequence, operator_ms, sent_at_ms, operator_ms - now_ms, delay_ms)

    def _fetch_operator_time(self, committee: Committee, deadline_ms: int) -> int:
        samples = dict[str, int]()

        def accept_response(status: object, call: Call) -> int:
            samples[call.source] = parse_unix_ms(status)
            times_ms, count = sorted(samples.values()), committee.agreement_count
            if len(times_ms) >= committee.quorum:
                return times_ms[-count]
            plausible_ms = self._get_time_ms() + _MAX_PLAUSIBLE_LEAD_MS
            if len(times_ms) >= count and times_ms[count - 1] <= plausible_ms:
                return times_ms[count - 1]
            raise UnconfirmedError(f"only {len(times_ms)} members have signed their time")

        return self._pool.run_exchange(
            Exchange(
                "/v1/status",
                accept_response,
                needs_agreement=True,
                committee=committee,
                deadline_ms=deadline_ms,
            )
        )
