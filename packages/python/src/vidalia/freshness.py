"""The period that a read requires, and what a wrong clock does to it."""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import reduce
from threading import Event, Lock, Timer
from typing import TypeVar

from vidalia.block_proof import MAX_CLOCK_LEAD_MS
from vidalia.clock import DeviceClock, describe_offset
from vidalia.codec import U64_CODEC, require_object
from vidalia.errors import UnavailableError, VerifyError
from vidalia.expectation import (
    MAX_CHECKPOINT_AGE_MS,
    MAX_CLOCK_SKEW_MS,
    check_period,
    get_age_ms,
    get_period,
)
from vidalia.failover.driver import Call, Exchange, PendingError
from vidalia.failover.pool import Traffic
from vidalia.formats import Acknowledgment
from vidalia.json_text import get_field, parse_response_json
from vidalia.operator_pool import OperatorPool
from vidalia.time_floor import Floor, TimeFloor
from vidalia.transport import WAIT_MS

T = TypeVar("T")

_MAX_LATEST_AGE_PERIODS = 3
"""While periods are signed on time, the latest checkpoint is at most this many periods old."""
_MAX_AWAITED_LEAD_MS = 2_000
"""A live read waits for the period of a clock that is at most this fast, or else uses a nonce."""
_NONCE_TIMEOUT_S = 3
_MAX_LIVE_READ_S = 5
"""With a correct clock and periods that are signed on time, a live read ends within this time."""


@dataclass(frozen=True)
class ProofRoute:
    path: str
    query: str = ""
    """Further parameters, each after `&`."""
    build_body: Callable[[str], object] | None = None
    checkpoint_fields: tuple[str, ...] = ("checkpoint",)
    """The nested fields of the response that hold its checkpoint."""
    needs_optional_data: bool = False
    traffic: Traffic = "proof"
    allows_mirrors: bool = True
    required_receipt: int | None = None
    parse_body: Callable[[bytes], object] = parse_response_json


_LATEST_CHECKPOINT = ProofRoute(
    "/v1/checkpoints/latest", checkpoint_fields=(), traffic="checkpoint"
)


class FreshReader:
    """Reads checkpoints and proofs that are never older than what it has seen before.

    Each `verify_document` takes a document and the keyword `period`.
    """

    def __init__(
        self, pool: OperatorPool, clock: DeviceClock, prove_time_ms: Callable[[int], int]
    ) -> None:
        """`prove_time_ms` takes a deadline, and returns the time of a block with a new nonce."""
        self._pool, self._clock, self._prove_time_ms = pool, clock, prove_time_ms
        self._floor = TimeFloor(pool, clock.get_time_ms)
        self.known_period = 0
        self._known_period_lock = Lock()

    def record_period(self, period: int) -> None:
        with self._known_period_lock:
            self.known_period = max(self.known_period, period)

    def read_checkpoint(self, verify_document: Callable[..., T], period: int | None) -> T:
        if period is not None:
            path = f"/v1/checkpoints/{period}?wait_ms={WAIT_MS}"
            return self._read_exact(
                ProofRoute(path, traffic="checkpoint"), path, verify_document, period
            )
        was_slow = self._clock.offset_ms > 0
        try:
            value = self._read_latest_checkpoint(verify_document)
            if was_slow or self._clock.offset_ms <= 0:
                return value
        except VerifyError as error:
            if error.code != "stale_checkpoint":
                raise
        # The answer has shown that the clock is slow, so the required period was too early.
        return self._read_latest_checkpoint(verify_document)

    def _read_latest_checkpoint(self, verify_document: Callable[..., T]) -> T:
        on_time_period = get_period(self._get_later_time_ms()) - _MAX_LATEST_AGE_PERIODS
        min_period = max(on_time_period, self._check_known_period())
        return self._read_live(
            _LATEST_CHECKPOINT, _LATEST_CHECKPOINT.path, verify_document, min_period
        )

    def read_proof(
        self,
        route: ProofRoute,
        verify_document: Callable[..., T],
        period: int | None,
        min_period: int = 0,
        after: Acknowledgment | None = None,
    ) -> T:
        if period is not None:
            path = f"{route.path}?period={period}&wait_ms={WAIT_MS}{route.query}"
            return self._read_exact(route, path, verify_document, period)
        started_at, floor = time.monotonic(), None
        if after is None:
            device_ms = self._get_later_time_ms()
            elapsed_s = time.monotonic() - started_at
            floor = self._floor.measure_floor(self._pool.timeout_s - elapsed_s)
            if (proved_period := self._prove_period_of_fast_clock(floor)) is not None:
                return self.read_proof(route, verify_document, max(proved_period, min_period))
            timestamp_ms = max(device_ms, floor.start_ms) + MAX_CLOCK_LEAD_MS
        else:
            timestamp_ms = after.block.record.timestamp_ms
        min_period = U64_CODEC.parse_value(min_period, "min_period")
        min_period = max(min_period, get_period(timestamp_ms), self._check_known_period())
        path = f"{route.path}?min_period={min_period}&wait_ms={WAIT_MS}{route.query}"

        def build_path() -> str:
            return f"{path}&max_age_ms={int(1_000 * (time.monotonic() - started_at))}"

        return self._read_live(
            route,
            build_path if after is None else path,
            verify_document,
            min_period,
            floor,
            time.monotonic() - started_at,
        )

    def _prove_period_of_fast_clock(self, floor: Floor) -> int | None:
        """That block follows every acknowledged one, whatever any clock says."""
        if -(floor.lead_ms + floor.delay_ms) > _MAX_AWAITED_LEAD_MS:
            with suppress(UnavailableError):
                deadline_ms = self._pool.compute_deadline_ms(_NONCE_TIMEOUT_S)
                return get_period(self._prove_time_ms(deadline_ms))
        return None

    def _check_known_period(self) -> int:
        """Returns the newest known period, unless the registry has since reset its time."""

        def is_future(offset_ms: int) -> bool:
            now_ms = self._clock.get_time_ms() + max(offset_ms, 0)
            return -get_age_ms(self.known_period, now_ms) > MAX_CHECKPOINT_AGE_MS

        if (
            is_future(0)
            and is_future(self._clock.check_offset())
            and self._clock.try_confirm_offset()
            and is_future(self._clock.offset_ms)
        ):
            with self._known_period_lock:
                self.known_period = 0
        return self.known_period

    def _get_later_time_ms(self) -> int:
        """Returns the device's time, or the operators' if it is known to be later."""
        # The clock may have been set since the measurement.
        offset_ms = self._clock.offset_ms and self._clock.check_offset()
        return self._clock.get_time_ms() + max(offset_ms, 0)

    def _is_future(self, period: int) -> bool:
        return -get_age_ms(period, self._clock.get_time_ms()) > MAX_CLOCK_SKEW_MS

    def _get_remaining_s(self, period: int, lead_ms: int = 0) -> float:
        offset_ms = lead_ms or self._clock.offset_ms
        return -get_age_ms(period, self._clock.get_time_ms() + offset_ms) / 1_000

    def _read_exact(
        self, route: ProofRoute, path: str, verify_document: Callable[..., T], period: int
    ) -> T:
        exchange = Exchange(
            path,
            lambda response, _: verify_document(require_object(response), period=period),
            build_body=route.build_body,
            parse_body=route.parse_body,
            traffic=route.traffic,
            needs_optional_data=route.needs_optional_data,
            period=period,
            required_receipt=route.required_receipt,
            prefers_mirrors=route.allows_mirrors,
            ready_in_s=self._get_remaining_s(U64_CODEC.parse_value(period, "period")),
        )
        value = self._pool.run_exchange(exchange)
        if not self._is_future(period):
            self.record_period(period)
        return value

    def _read_live(
        self,
        route: ProofRoute,
        path: str | Callable[[], str],
        verify_document: Callable[..., T],
        min_period: int,
        floor: Floor | None = None,
        measurement_s: float = 0,
    ) -> T:
        """With a `floor`, the read includes every request that was acknowledged before it."""
        lead_ms, delay_ms = (max(floor.lead_ms, 0), floor.delay_ms) if floor else (0, 0)

        def accept_response(response: object, _: Call) -> tuple[T, int]:
            checkpoint = reduce(get_field, route.checkpoint_fields, response)
            period = U64_CODEC.parse_value(get_field(checkpoint, "period"), "checkpoint.period")
            # A server that returns a stale checkpoint must not end the exchange.
            oldest_period = get_period(self._clock.get_time_ms() - MAX_CHECKPOINT_AGE_MS) + 1
            if period < (expected := max(min_period, oldest_period)):
                raise PendingError(f"expected period {expected} or later, got {period}")
            return verify_document(require_object(response), period=period), period

        exchange = Exchange(
            path,
            accept_response,
            build_body=route.build_body,
            parse_body=route.parse_body,
            traffic=route.traffic,
            needs_optional_data=route.needs_optional_data,
            period=min_period,
            # With a slow clock, a current proof rests on the clock of the server.
            prefers_mirrors=route.allows_mirrors and floor is None,
            ready_in_s=self._get_remaining_s(min_period, lead_ms),
        )
        value, period = self._run_live_exchange(exchange, measurement_s, delay_ms)
        offset_ms = (
            max(self._clock.check_offset(), lead_ms + delay_ms) if self._is_future(period) else 0
        )
        check_period(period, None, self._clock.get_time_ms() + offset_ms)
        self.record_period(period)
        return value

    def _run_live_exchange(self, exchange: Exchange[T], measurement_s: float, delay_ms: int) -> T:
        """If the clock is fast, names its offset once the wait is known to exceed the timeout.

        `measurement_s` is the duration of the clock measurements before the read, and `delay_ms`
        that of its `Floor`.
        """
        timeout_s, cancellation = self._pool.timeout_s, Event()

        def cancel_excessive_wait() -> None:
            if -self._clock.check_offset() >= 1_000 * timeout_s:
                cancellation.set()

        timer = Timer(min(_MAX_LIVE_READ_S, timeout_s / 2), cancel_excessive_wait)
        timer.daemon = True
        timer.start()
        # The timeout starts with the call or at the end of the period, whichever is later.
        age_s = delay_ms / 1_000 - exchange.ready_in_s
        remaining_s = timeout_s - min(max(age_s, 0), measurement_s)
        try:
            return self._pool.run_exchange(
                replace(exchange, timeout_s=remaining_s, cancellation=cancellation)
            )
        except UnavailableError as error:
            offset_ms = self._clock.offset_ms
            if offset_ms >= 0:
                raise
            message = f"{describe_offset(offset_ms)}; set it correctly; {error}"
            raise UnavailableError(message, offset_ms) from None
        finally:
            timer.cancel()
