"""The error of the device's clock, as the operators report it; see `docs/protocol/clients.md`.

It never lowers the period that a live read requires.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from threading import Lock

from vidalia.committee import Committee
from vidalia.errors import RefusedError, UnavailableError
from vidalia.failover.driver import Call, Exchange, UnconfirmedError, get_monotonic_ms
from vidalia.operator_pool import OperatorPool
from vidalia.time_floor import parse_unix_ms

_CONFIRMING_LEAD_MS = range(-2_000, 501)
"""A reported time confirms a clock that it leads by this. An HTTP date is rounded down to 1 s."""
_MAX_DRIFT_MS = 500
"""A larger change between the device's two clocks is a step or a suspension."""
_MAX_SPREAD_MS = 1_000
"""Largest difference between the offsets of operators that agree."""
_OFFSET_LIFETIME_MS = 10_000
"""Time after which an offset must be confirmed again."""
_STATUS_TIMEOUT_S = 3
_FIRST_WRITE_TIMEOUT_S = 1
_MAX_CONFIRMING_AGE_MS = 5_000
"""Greatest age of the checkpoint that confirms the clock of a first write."""


def describe_offset(offset_ms: int) -> str:
    direction = "behind" if offset_ms > 0 else "ahead of"
    seconds = abs(offset_ms) / 1_000
    return f"this device's clock is {seconds:.1f} s {direction} the operators' clocks"


@dataclass
class _SigningOffset:
    """The offset that dates requests, and the origin until whose change it holds."""

    offset_ms: int
    origin_ms: float


class DeviceClock:
    def __init__(self, pool: OperatorPool, get_time_ms: Callable[[], int]) -> None:
        self.get_time_ms = get_time_ms
        self.offset_ms = 0
        """The operators' time minus the device's time, as last measured."""
        self._pool = pool
        self._confirmed_at_ms = -math.inf
        self._origin_ms = -math.inf
        """The device's time minus its monotonic time, at the last measurement."""
        self._signing = _SigningOffset(0, -math.inf)
        self._measurement_lock = Lock()
        self._measurement_count = 0
        self._has_first_write = False

    def record_operator_time(self, operator_ms: int) -> None:
        """One operator can confirm a measured offset or cause a measurement, but not set it.

        A signing offset that differs from the measured one is one operator's estimate, so any
        contradicting `operator_ms` invalidates it.
        """
        now_ms, signing = self.get_time_ms(), self._signing
        is_confirmed = operator_ms - now_ms - self.offset_ms in _CONFIRMING_LEAD_MS
        self._confirmed_at_ms = now_ms if is_confirmed else -math.inf
        is_contradicted = operator_ms - now_ms - signing.offset_ms not in _CONFIRMING_LEAD_MS
        if is_contradicted and signing.offset_ms != self.offset_ms:
            signing.origin_ms = -math.inf

    def check_offset(self) -> int:
        """Returns `offset_ms`, which is measured unless a recent response has confirmed it."""
        previous_count, now_ms = self._measurement_count, self.get_time_ms()
        if (
            self._has_stepped(self._origin_ms)
            or now_ms - self._confirmed_at_ms > _OFFSET_LIFETIME_MS
        ):
            with self._measurement_lock:
                # Concurrent calls share one measurement. If it fails, the last offset stays.
                if self._measurement_count == previous_count:
                    self._update_offset()
                    self._measurement_count += 1
        return self.offset_ms

    def fetch_signing_offset(self) -> int:
        """Returns the offset by which a request is dated.

        One that is dated too late can execute long after its call, so this raises
        `UnavailableError` unless an operator states the time.
        """

        def accept_response(status: object, call: Call) -> int:
            return parse_unix_ms(status) - self._get_origin_ms() - int(1_000 * call.sent_at_s)

        deadline_ms = self._pool.compute_deadline_ms()
        self.check_offset()
        if self._has_stepped(self._signing.origin_ms):
            exchange = Exchange("/v1/status", accept_response, deadline_ms=deadline_ms)
            stated_ms = self._pool.run_exchange(exchange)
            with self._measurement_lock:
                if self._has_stepped(self._signing.origin_ms):
                    self._update_offset()
                # Without an agreement, one operator can only make a request expire earlier.
                if self._has_stepped(self._signing.origin_ms):
                    self._signing = _SigningOffset(min(stated_ms, 0), self._get_origin_ms())
        return self._signing.offset_ms

    def try_confirm_first_write(self, verify_end_ms: Callable[[object], int]) -> bool:
        """Returns whether this is the first write, and a checkpoint shows the clock is not fast.

        That needs one operator, where a measurement needs `f + 1`.
        """
        is_first = not self._has_first_write and not self._measurement_count
        self._has_first_write = True
        if not is_first or self._confirmed_at_ms == -math.inf:
            return False
        exchange = Exchange(
            "/v1/checkpoints/latest",
            lambda checkpoint, _: verify_end_ms(checkpoint),
            traffic="checkpoint",
            deadline_ms=self._pool.compute_deadline_ms(_FIRST_WRITE_TIMEOUT_S),
        )
        with suppress(RefusedError, UnavailableError):
            end_ms = self._pool.run_exchange(exchange)
            return 0 <= self.get_time_ms() - end_ms <= _MAX_CONFIRMING_AGE_MS
        return False

    def try_confirm_offset(self) -> bool:
        """Returns whether a new measurement with signed answers has set `offset_ms`."""
        deadline_ms = self._pool.compute_deadline_ms(_STATUS_TIMEOUT_S)
        with suppress(RefusedError, UnavailableError):
            offset_ms = self._pool.run_signed_read(
                deadline_ms, lambda committee: self._fetch_agreed_offset(committee, deadline_ms)
            )
            self._set_offset(offset_ms)
            return True
        return False

    def _get_origin_ms(self) -> int:
        return self.get_time_ms() - get_monotonic_ms()

    def _has_stepped(self, origin_ms: float) -> bool:
        return abs(self._get_origin_ms() - origin_ms) > _MAX_DRIFT_MS

    def _set_offset(self, offset_ms: int) -> None:
        self.offset_ms, self._signing = offset_ms, _SigningOffset(offset_ms, self._get_origin_ms())

    def _update_offset(self) -> None:
        # After a failure the last offset holds, or else each signature would wait for another.
        with suppress(RefusedError, UnavailableError):
            # A write with a correct clock needs no committee.
            if self._fetch_agreed_offset(None, self._pool.compute_deadline_ms(_STATUS_TIMEOUT_S)):
                self.try_confirm_offset()
            else:
                self._set_offset(0)
        self._confirmed_at_ms = self.get_time_ms()
        self._origin_ms = self._get_origin_ms()

    def _fetch_agreed_offset(self, committee: Committee | None, deadline_ms: int) -> int:
        samples, expected_count = dict[str, int](), (committee or self._pool.listed).agreement_count

        def accept_response(status: object, call: Call) -> int:
            samples[call.source] = parse_unix_ms(status) - self.get_time_ms()
            for largest in samples.values():
                count = sum(0 <= largest - other <= _MAX_SPREAD_MS for other in samples.values())
                if count >= expected_count:
                    return 0 if largest in _CONFIRMING_LEAD_MS else largest
            raise UnconfirmedError("the time is unconfirmed")

        return self._pool.run_exchange(
            Exchange(
                "/v1/status",
                accept_response,
                needs_agreement=True,
                committee=committee,
                deadline_ms=deadline_ms,
            )
        )
