"""When one exchange calls which operator, without I/O. Times are monotonic milliseconds."""

import math
from dataclasses import dataclass
from typing import Literal

from vidalia.failover.pool import (
    BLOCK_READ_TRAFFIC,
    ORDERED_TRAFFIC,
    Estimate,
    Operator,
    Phase,
    Pool,
    Traffic,
    filter_if_any,
)

_COLD_CALL_COUNT = 3
_MAX_SPECULATIVE_HEDGES = 8
_MAX_MIRROR_CALLS = 2
_BUDGET_DURATION_MS = 500
_RECENT_ANSWER_MS = 10_000
_MAX_REORDERING_MS = 400
_MAX_TRANSFER_MS = 5_000
_BUSY_DURATION_MS = 250
_CHECK_INTERVAL_MS = 50
_IMMEDIATE_RETRY_COUNT = 5
_MIN_BACKOFF_MS = 50
_MAX_BACKOFF_MS = 1_000
_WRITES_PER_GROUP = 64
_WRITES_PER_BACKOFF_STEP = 128
_MAX_RETRY_AFTER_MS = 5_000

WRITE_WAIT_MS = 10_000
"""The `wait_ms` of a write, which exceeds the latency of a saturated registry."""

CallResult = Literal["accepted", "unconfirmed", "pending", "failed", "lagging"] | int
"""An integer is the `Retry-After` of a transient refusal, in milliseconds."""


@dataclass(frozen=True)
class Plan:
    traffic: Traffic
    needs_agreement: bool
    ready_at_ms: int
    period: int | None = None
    first_operator: int | None = None
    prefers_mirrors: bool = False


@dataclass
class _OpenCall:
    operator: Operator
    started_at_ms: int
    timeout_ms: int
    late_at_ms: int
    slow_at_ms: int | None
    is_budgeted: bool = False
    phase: Phase = "head"
    grace_end_ms: int = 0
    is_replaced: bool = False


class Attempts:
    """The calls of one exchange."""

    def __init__(self, pool: Pool, plan: Plan) -> None:
        self._pool, self._plan = pool, plan
        self._calls: dict[int, _OpenCall] = {}
        self._tried: dict[Operator, None] = {}
        """In the order of their last calls."""
        self._unconfirmed: set[Operator] = set()
        self._call_count = self._failure_count = self._wait_count = self._retry_at_ms = 0
        self._queue_sequence = 0
        """The key in `pool.write_queue`; 0 before the first poll."""

    def poll_calls(self, now_ms: int) -> tuple[list[int], int]:
        """Returns the operators to call now, and the time of the next poll unless a call ends."""
        pool, plan, previous = self._pool, self._plan, list(self._calls.values())
        self._queue_sequence = self._queue_sequence or pool.write_queue.allocate_sequence()
        missing_count = self._count_missing_calls()
        is_read = plan.traffic != "write"
        is_first_read = not self._tried and is_read and plan.first_operator is None
        if is_first_read and pool.is_cold(now_ms) and not self._list_mirrors(now_ms):
            start_at_ms = plan.ready_at_ms - pool.get_timeout_ms(plan.traffic, "head")
            if not pool.has_operator_calls():
                missing_count = max(missing_count, _COLD_CALL_COUNT)
            elif now_ms < start_at_ms:
                return [], min(start_at_ms, now_ms + _CHECK_INTERVAL_MS)
        starts = (self._try_start_call(now_ms, is_hedge=False) for _ in range(missing_count))
        if now_ms >= self._retry_at_ms and not all(starts):
            exponent = self._find_queue_exponent()
            if all(call.late_at_ms <= now_ms for call in self._calls.values()):
                self._unconfirmed.clear()
            self._delay_retry(now_ms, self._wait_count if exponent is None else exponent)
            self._wait_count += 1
        for call in previous:
            self._try_hedge_call(now_ms, call)
        times_ms = [
            call.late_at_ms if call.late_at_ms > now_ms else now_ms + _CHECK_INTERVAL_MS
            for call in self._calls.values()
            if not call.is_replaced
        ]
        times_ms += [call.slow_at_ms for call in self._calls.values() if call.slow_at_ms]
        if self._count_missing_calls() > 0:
            times_ms.append(self._retry_at_ms)
        return list(self._calls)[len(previous) :], min([now_ms + _MAX_BACKOFF_MS, *times_ms])

    def record_head(self, now_ms: int, operator: int) -> None:
        call = self._calls[operator]
        self._record_latency(now_ms, call)
        call.phase = "answer"
        call.timeout_ms = self._pool.get_timeout_ms(self._plan.traffic, "answer")
        call.late_at_ms = now_ms + call.timeout_ms

    def record_transfer(self, now_ms: int, operator: int) -> None:
        call = self._calls[operator]
        call.late_at_ms = min(now_ms + call.timeout_ms, call.started_at_ms + _MAX_TRANSFER_MS)
        self._pool.budgets[self._plan.traffic].busy_until_ms = now_ms + _BUSY_DURATION_MS

    def finish_call(self, now_ms: int, operator: int, result: CallResult) -> None:
        call = self._release_call(now_ms, operator)
        admission = call.operator.admissions[self._plan.traffic]
        if result in ("accepted", "unconfirmed"):
            admission.record_answer(now_ms)
            if self._plan.traffic == "write":
                min_latency_ms = call.timeout_ms * (50 if self._calls else 40) // 100
                call.started_at_ms = min(call.started_at_ms, max(now_ms - min_latency_ms, 0))
            self._record_latency(now_ms, call)
            if result == "unconfirmed":
                self._unconfirmed.add(call.operator)
            elif not call.is_replaced:
                call.operator.record_success(now_ms)
                self._record_lost_calls(now_ms)
            return
        if result == "failed":
            admission.record_failed_call(now_ms)
            call.operator.record_failure(now_ms)
        if result == "lagging":
            call.operator.record_lag(now_ms, self._plan.traffic)
        if isinstance(result, int):
            admission.record_refusal(now_ms + min(result, _MAX_RETRY_AFTER_MS))
        answer_count = self._pool.agreement_count if self._plan.needs_agreement else 1
        exponent = self._failure_count - _IMMEDIATE_RETRY_COUNT * answer_count
        self._failure_count += 1
        if exponent >= 0:
            is_refusal = result == "lagging" or isinstance(result, int)
            queue_exponent = self._find_queue_exponent() if is_refusal else None
            self._delay_retry(now_ms, exponent if queue_exponent is None else queue_exponent)

    def close_calls(self, now_ms: int) -> None:
        """Ends the exchange. The driver abandons the open calls, with their connections."""
        self._pool.write_queue.remove_sequence(self._queue_sequence)
        for operator in list(self._calls):
            self._release_call(now_ms, operator).operator.connected_until_ms = 0

    def _record_lost_calls(self, now_ms: int) -> None:
        for call in self._calls.values():
            if self._plan.traffic in BLOCK_READ_TRAFFIC:
                has_failed = self._plan.traffic == "nonce" or now_ms >= call.late_at_ms
            else:
                has_failed = call.phase == "head" or call.operator in self._pool.mirrors
            if call.is_replaced and has_failed:
                call.operator.record_failure(now_ms)

    def _count_missing_calls(self) -> int:
        remaining_count = self._pool.agreement_count - len(self._unconfirmed)
        if remaining_count <= 0:
            needed_count = min(self._pool.agreement_count, 1 - remaining_count)
        elif self._plan.needs_agreement:
            needed_count = remaining_count
        else:
            needed_count = min(max(len(self._unconfirmed), 1), remaining_count)
        return needed_count - sum(not call.is_replaced for call in self._calls.values())

    def _find_queue_exponent(self) -> int | None:
        """Like `_enqueue_write`, and returns the backoff exponent."""
        count = self._enqueue_write()
        return None if count is None else (1 + count // _WRITES_PER_BACKOFF_STEP).bit_length() - 1

    def _enqueue_write(self) -> int | None:
        """Queues a write without a call or an answer, and returns the number of earlier ones."""
        if self._plan.traffic != "write" or self._calls or self._unconfirmed:
            return None
        return self._pool.write_queue.insert_sequence(self._queue_sequence)

    def _should_yield(self, candidates: list[Operator]) -> bool:
        """Returns whether earlier writes wait for all free calls of `candidates`."""
        free_count = sum(operator.admissions["write"].count_free_calls() for operator in candidates)
        count = self._enqueue_write()
        return count is not None and count - count % _WRITES_PER_GROUP >= free_count

    def _delay_retry(self, now_ms: int, exponent: int) -> None:
        mean_ms = min(_MAX_BACKOFF_MS, _MIN_BACKOFF_MS << exponent)
        self._retry_at_ms = now_ms + mean_ms // 2 + self._pool.draw_number(mean_ms)

    def _ignores_health(self) -> bool:
        return self._failure_count > _IMMEDIATE_RETRY_COUNT

    def _is_available(self, now_ms: int, operator: Operator) -> bool:
        return (
            operator.admissions[self._plan.traffic].is_open(now_ms)
            and operator.open_count < self._pool.max_open_count
            and operator not in self._unconfirmed
            and operator.index not in self._calls
        )

    def _list_mirrors(self, now_ms: int) -> list[Operator]:
        if not self._plan.prefers_mirrors or len(self._tried) >= _MAX_MIRROR_CALLS:
            return []
        return [
            mirror
            for mirror in self._pool.mirrors
            if mirror not in self._tried
            and mirror.is_trusted(now_ms)
            and self._is_available(now_ms, mirror)
        ]

    def _list_operators(self, now_ms: int) -> list[Operator]:
        pool, since_ms = self._pool, now_ms - _RECENT_ANSWER_MS

        def has_answered(operator: Operator) -> bool:
            return pool.has_passed(operator, self._plan.traffic, "answer", since_ms)

        reliable_count = sum(
            operator.is_trusted(now_ms) and (not self._ignores_health() or has_answered(operator))
            for operator in pool.operators
        )
        needs_several = self._plan.needs_agreement or self._unconfirmed
        needs_trust = not needs_several and reliable_count >= pool.agreement_count
        return [
            operator
            for operator in pool.operators
            if (
                not needs_trust
                or operator.is_trusted(now_ms)
                or (self._wait_count > 0 and operator.has_recovered and has_answered(operator))
            )
            and self._is_available(now_ms, operator)
        ]

    def _select_retry_operator(self, candidates: list[Operator]) -> Operator:
        """Returns the least recently called of `candidates`, or a random one if all are untried."""
        called = next((operator for operator in self._tried if operator in candidates), None)
        return called or candidates[self._pool.draw_number(len(candidates))]

    def _try_start_call(self, now_ms: int, *, is_hedge: bool) -> _OpenCall | None:
        pool, plan = self._pool, self._plan
        available = self._list_mirrors(now_ms) or self._list_operators(now_ms)
        if not available or self._should_yield(available):
            return None
        candidates = filter_if_any(available, lambda operator: operator not in self._tried)
        preferred = None if self._tried else plan.first_operator
        if self._ignores_health() and not is_hedge:
            operator = self._select_retry_operator(candidates)
        else:
            operator = pool.select_operator(now_ms, plan.traffic, candidates, preferred, is_hedge)
        started_at_ms = max(now_ms, plan.ready_at_ms)
        timeout_ms = pool.get_timeout_ms(plan.traffic, "head")
        slow_latency_ms = pool.find_slow_latency_ms(plan.traffic)
        slow_at_ms = slow_latency_ms and started_at_ms + slow_latency_ms
        self._call_count += 1
        self._calls[operator.index] = _OpenCall(
            operator, started_at_ms, timeout_ms, started_at_ms + timeout_ms, slow_at_ms
        )
        self._tried[operator] = self._tried.pop(operator, None)
        self._pool.write_queue.remove_sequence(self._queue_sequence)
        operator.open_count += 1
        operator.admissions[plan.traffic].open_count += 1
        return self._calls[operator.index]

    def _assess_late_call(self, now_ms: int, call: _OpenCall) -> float:
        """Returns the hedge budget for `call`. Records a failure if it is overtaken."""
        pool, traffic, operator = self._pool, self._plan.traffic, call.operator
        is_responsive = pool.has_passed(operator, traffic, call.phase, now_ms - call.timeout_ms)
        if (
            is_responsive
            and call.phase == "head"
            and now_ms < call.started_at_ms + pool.get_timeout_ms(traffic, "answer")
        ):
            return 0
        margin_ms = call.timeout_ms // 2 if traffic in ORDERED_TRAFFIC else 0
        since_ms = call.started_at_ms + margin_ms
        is_overtaken = pool.is_overtaken(traffic, call.phase, since_ms, self._get_rank(since_ms))
        if not is_overtaken and call.phase == "answer":
            call.grace_end_ms = now_ms + margin_ms
        is_pending_write = traffic == "write" and call.phase == "answer"
        is_skipped = is_pending_write and pool.has_answered_later_write(
            operator, call.started_at_ms + _MAX_REORDERING_MS
        )
        has_evidence = is_skipped or (is_overtaken and now_ms >= call.grace_end_ms)
        if not has_evidence and operator.avoided_until_ms <= now_ms:
            is_busy = now_ms < pool.budgets[traffic].busy_until_ms
            return 1 if is_busy else _MAX_SPECULATIVE_HEDGES
        operator.record_failure(now_ms)
        burst_count = pool.count_open_calls()
        if not is_skipped:
            burst_count = burst_count * _BUDGET_DURATION_MS // call.timeout_ms
        return _MAX_SPECULATIVE_HEDGES + burst_count if is_responsive else math.inf

    def _shorten_timeout(self, call: _OpenCall) -> None:
        """Lowers the answer timeout of a write's call to the present one.

        The first answers after an outage raise that for a moment, in which the oldest writes are
        sent.
        """
        if (self._plan.traffic, call.phase) == ("write", "answer"):
            excess_ms = max(0, call.timeout_ms - self._pool.get_timeout_ms("write", "answer"))
            call.timeout_ms -= excess_ms
            call.late_at_ms -= excess_ms

    def _handle_slow_call(self, now_ms: int, call: _OpenCall) -> None:
        """The first call of a block read gets a hedge outside the budget once it is slow."""
        if call.slow_at_ms is None or now_ms < call.slow_at_ms:
            return
        call.slow_at_ms, traffic = None, self._plan.traffic
        if now_ms < self._pool.budgets[traffic].busy_until_ms:
            return
        call.operator.record_slow_call(now_ms, traffic)
        if traffic in BLOCK_READ_TRAFFIC and self._call_count == 1:
            call.is_replaced = self._try_start_call(now_ms, is_hedge=True) is not None

    def _try_hedge_call(self, now_ms: int, call: _OpenCall) -> None:
        self._handle_slow_call(now_ms, call)
        self._shorten_timeout(call)
        if call.is_replaced or now_ms < call.late_at_ms:
            return
        limit, budget = self._assess_late_call(now_ms, call), self._pool.budgets[self._plan.traffic]
        is_pending_write = self._plan.traffic in ORDERED_TRAFFIC and call.phase == "answer"
        should_double = is_pending_write and any(each.is_replaced for each in self._calls.values())
        for _ in range(2):
            inherits_budget = is_pending_write and call.is_budgeted
            has_budget = inherits_budget or budget.count_hedges(now_ms) < limit
            hedge = has_budget and self._try_start_call(now_ms, is_hedge=True)
            if not hedge:
                return
            hedge.is_budgeted = inherits_budget or limit != math.inf
            budget.open_count += hedge.is_budgeted and not inherits_budget
            call.is_budgeted &= not inherits_budget
            call.is_replaced = True
            if hedge.operator.is_connected(now_ms) and not should_double:
                return

    def _get_rank(self, time_ms: int) -> int:
        return time_ms if self._plan.period is None else self._plan.period

    def _record_latency(self, now_ms: int, call: _OpenCall) -> None:
        latency_ms = max(now_ms - call.started_at_ms, 0)
        sample = Estimate(latency_ms, now_ms, self._get_rank(call.started_at_ms))
        self._pool.record_latency(call.operator, self._plan.traffic, call.phase, sample)

    def _release_call(self, now_ms: int, operator: int) -> _OpenCall:
        call = self._calls.pop(operator)
        call.operator.open_count -= 1
        call.operator.admissions[self._plan.traffic].open_count -= 1
        if call.is_budgeted:
            self._pool.budgets[self._plan.traffic].finish_hedge(now_ms)
        return call
