"""What all exchanges of a client know about the operators."""

import math
from bisect import bisect_left
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from statistics import median_low
from typing import Literal, NamedTuple

Traffic = Literal["checkpoint", "proof", "read", "write", "block", "nonce"]
Phase = Literal["head", "answer"]

ORDERED_TRAFFIC = ("write", "nonce")
"""The calls whose answer waits for the operator's lane and for a commit."""
BLOCK_READ_TRAFFIC = ("block", "nonce")

_FIRST_AVOIDANCE_MS = 2_000
_MAX_FAILURE_COUNT = 6
_RECURRENCE_MS = 4_000
_BUDGET_HOLD_MS = 4_000
_BACKLOG_MS = 10_000
_MIN_WINDOW = 4
_CONNECTION_LIFETIME_MS = 10_000
_ALIVE_DURATION_MS = 100
_NEAR_MARGIN_MS = 10
_MIN_SLOW_MARGIN_MS = 40
_SLOW_DURATION_MS = 2_000
_LAG_PAUSE_MS = 1_000
_LAG_DURATION_MS = 4_000
_MIN_TIMEOUTS_MS = {"head": 200, "answer": 500}
_INITIAL_TIMEOUTS_MS = {"head": 500, "answer": 800}
_MARGIN_MS = 1_500
_FAILURE_PAUSE_MS = 8
_MAX_FAILED_COUNT = 7
# A longer latency is that of an outage, and says nothing about the calls that follow it.
_MAX_SAMPLE_MS = 6_000


class Estimate(NamedTuple):
    latency_ms: int
    passed_at_ms: int
    highest_rank: int


class Admission:
    """How much of one kind of traffic an operator admits, as far as its refusals show."""

    def __init__(self) -> None:
        self.open_count, self._window, self._retry_at_ms = 0, math.inf, 0
        self._paused_window = self._failed_count = 0

    def is_open(self, now_ms: int) -> bool:
        is_paused = now_ms < self._retry_at_ms
        return self.open_count < (self._paused_window if is_paused else self._window)

    def count_free_calls(self) -> float:
        return max(self._window - self.open_count, 0)

    def has_refused_after(self, time_ms: int) -> bool:
        return self._window != math.inf and self._retry_at_ms > time_ms

    def record_refusal(self, retry_at_ms: int) -> None:
        """Until `retry_at_ms`, a call starts only in place of one that has ended."""
        self.pause_calls(retry_at_ms)
        self._paused_window = self.open_count

    def pause_calls(self, retry_at_ms: int) -> None:
        self._paused_window = 0
        self._retry_at_ms, self._window = retry_at_ms, max(self.open_count, _MIN_WINDOW)

    def record_failed_call(self, now_ms: int) -> None:
        """Repeated failures count as refusals."""
        self._failed_count = min(_MAX_FAILED_COUNT, self._failed_count + 1)
        if self._failed_count > 1:
            self.pause_calls(now_ms + (_FAILURE_PAUSE_MS << self._failed_count))

    def record_answer(self, now_ms: int) -> None:
        self._failed_count = 0
        self._window += self._retry_at_ms <= now_ms


@dataclass(eq=False)
class Operator:
    """The circuit breaker of one operator."""

    index: int
    failure_count: int = 0
    is_half_open: bool = False
    has_recovered: bool = False
    """Whether a call has succeeded since the last failure, even during the avoidance."""
    avoided_until_ms: int = 0
    connected_until_ms: int = 0
    lagging_until_ms: int = 0
    round_trip_ms: float = math.inf
    """The quickest head of a read or a write since the operator was last not connected."""
    open_count: int = 0
    admissions: dict[Traffic, Admission] = field(default_factory=lambda: defaultdict(Admission))
    slow_until_ms: dict[Traffic, int] = field(default_factory=dict)

    def is_trusted(self, now_ms: int) -> bool:
        return self.avoided_until_ms <= now_ms and not (self.is_half_open and self.open_count)

    def is_connected(self, now_ms: int) -> bool:
        return now_ms < self.connected_until_ms

    def is_idle(self, now_ms: int, traffic: Traffic) -> bool:
        calls = self.admissions[traffic] if traffic in BLOCK_READ_TRAFFIC else self
        return self.is_connected(now_ms) and not calls.open_count

    def record_slow_call(self, now_ms: int, traffic: Traffic) -> None:
        self.slow_until_ms[traffic] = now_ms + _SLOW_DURATION_MS

    def record_lag(self, now_ms: int, traffic: Traffic) -> None:
        self.admissions[traffic].pause_calls(now_ms + _LAG_PAUSE_MS)
        self.lagging_until_ms = now_ms + _LAG_DURATION_MS

    def is_slow(self, now_ms: int, traffic: Traffic) -> bool:
        return now_ms < self.slow_until_ms.get(traffic, 0) or (
            traffic in BLOCK_READ_TRAFFIC and self.is_slow(now_ms, "write")
        )

    def record_failure(self, now_ms: int) -> None:
        self.connected_until_ms, self.has_recovered = 0, False
        if self.avoided_until_ms <= now_ms:
            if not self.is_half_open and self.avoided_until_ms + _RECURRENCE_MS <= now_ms:
                self.failure_count = 0
            self.is_half_open = True
            self.failure_count = min(_MAX_FAILURE_COUNT, self.failure_count + 1)
            self.avoided_until_ms = now_ms + (_FIRST_AVOIDANCE_MS << (self.failure_count - 1))

    def record_success(self, now_ms: int) -> None:
        self.has_recovered = True
        if self.avoided_until_ms <= now_ms:
            self.is_half_open = False


def filter_if_any(
    operators: list[Operator], predicate: Callable[[Operator], bool]
) -> list[Operator]:
    return list(filter(predicate, operators)) or operators


class HedgeBudget:
    """The hedges of one kind of traffic that count against its budget."""

    def __init__(self) -> None:
        self.open_count = self.busy_until_ms = 0
        self._expiries_ms: deque[int] = deque()

    def finish_hedge(self, now_ms: int) -> None:
        self.open_count -= 1
        self._expiries_ms.append(now_ms + _BUDGET_HOLD_MS)

    def count_hedges(self, now_ms: int) -> int:
        while self._expiries_ms and self._expiries_ms[0] <= now_ms:
            self._expiries_ms.popleft()
        return self.open_count + len(self._expiries_ms)


class WriteQueue:
    """The writes that have found no operator to call, in the order in which they began."""

    def __init__(self) -> None:
        self._sequences: list[int] = []
        self._last_sequence = 0

    def allocate_sequence(self) -> int:
        self._last_sequence += 1
        return self._last_sequence

    def insert_sequence(self, sequence: int) -> int:
        """Adds `sequence` unless it is present, and returns the number of earlier ones."""
        index = bisect_left(self._sequences, sequence)
        if sequence not in self._sequences[index : index + 1]:
            self._sequences.insert(index, sequence)
        return index

    def remove_sequence(self, sequence: int) -> None:
        index = bisect_left(self._sequences, sequence)
        if sequence in self._sequences[index : index + 1]:
            del self._sequences[index]


class Pool:
    def __init__(
        self, operator_count: int, max_open_count: int, seed: int, mirror_count: int = 0
    ) -> None:
        self.operators = [Operator(index) for index in range(operator_count)]
        self.mirrors = [Operator(operator_count + index) for index in range(mirror_count)]
        self.agreement_count = (operator_count - 1) // 3 + 1
        self.max_open_count = math.ceil(max_open_count / operator_count)
        """Of each operator."""
        self.budgets: dict[Traffic, HedgeBudget] = defaultdict(HedgeBudget)
        self.write_queue = WriteQueue()
        self._random_state = seed
        self._estimates: dict[tuple[Traffic, Phase], dict[Operator, Estimate]] = defaultdict(dict)

    def draw_number(self, bound: int) -> int:
        self._random_state = (self._random_state * 1_664_525 + 1_013_904_223) % 2**32
        return self._random_state * bound >> 32

    def is_cold(self, now_ms: int) -> bool:
        return not any(item.is_connected(now_ms) for item in self.operators)

    def has_operator_calls(self) -> bool:
        return any(item.open_count for item in self.operators)

    def has_enough_trusted(self, now_ms: int) -> bool:
        return sum(item.is_trusted(now_ms) for item in self.operators) >= self.agreement_count

    def count_open_calls(self) -> int:
        return sum(item.open_count for item in self.operators + self.mirrors)

    def has_answered_later_write(self, operator: Operator, since_ms: int) -> bool:
        estimate = self._estimates["write", "answer"].get(operator)
        has_backlog = operator.admissions["write"].has_refused_after(since_ms - _BACKLOG_MS)
        return not has_backlog and estimate is not None and estimate.highest_rank >= since_ms

    def has_passed(self, operator: Operator, traffic: Traffic, phase: Phase, after_ms: int) -> bool:
        estimate = self._estimates[traffic, phase].get(operator)
        return estimate is not None and estimate.passed_at_ms > after_ms

    def record_latency(
        self, operator: Operator, traffic: Traffic, phase: Phase, sample: Estimate
    ) -> None:
        estimates = self._estimates[traffic, phase]
        is_outage = sample.latency_ms > _MAX_SAMPLE_MS
        first_ms = _INITIAL_TIMEOUTS_MS[phase] // 2 if is_outage else sample.latency_ms
        first = Estimate(first_ms, sample.passed_at_ms, sample.highest_rank)
        previous = estimates.get(operator, first)
        latency_ms = previous.latency_ms if is_outage else sample.latency_ms
        if not operator.is_connected(sample.passed_at_ms):
            operator.round_trip_ms = math.inf
        if phase == "head" and traffic not in ("checkpoint", "proof"):
            operator.round_trip_ms = min(operator.round_trip_ms, sample.latency_ms)
        operator.connected_until_ms = sample.passed_at_ms + _CONNECTION_LIFETIME_MS
        estimates[operator] = Estimate(
            (3 * previous.latency_ms + latency_ms) // 4,
            sample.passed_at_ms,
            max(previous.highest_rank, sample.highest_rank),
        )

    def get_timeout_ms(self, traffic: Traffic, phase: Phase) -> int:
        if not (estimates := self._estimates[traffic, phase].values()):
            return _INITIAL_TIMEOUTS_MS[phase]
        median_ms = median_low(estimate.latency_ms for estimate in estimates)
        margin_ms = min(max(_MARGIN_MS, median_ms // 2), median_ms)
        return max(median_ms + margin_ms, _MIN_TIMEOUTS_MS[phase])

    def find_slow_latency_ms(self, traffic: Traffic) -> int | None:
        """Returns the duration after which a call is slow."""
        estimates = self._estimates[traffic, "answer"].values()
        if not estimates or traffic not in ("write", *BLOCK_READ_TRAFFIC):
            return None
        median_ms = median_low(estimate.latency_ms for estimate in estimates)
        return median_ms + max(_MIN_SLOW_MARGIN_MS, median_ms // 2)

    def is_overtaken(self, traffic: Traffic, phase: Phase, since_ms: int, rank: int) -> bool:
        estimates = self._estimates[traffic, phase].values()
        votes = [item.highest_rank >= rank for item in estimates if item.passed_at_ms >= since_ms]
        return 2 * sum(votes) > len(votes)

    def select_operator(
        self,
        now_ms: int,
        traffic: Traffic,
        candidates: list[Operator],
        preferred: int | None,
        is_hedge: bool,
    ) -> Operator:
        slow = {item for item in self.operators + self.mirrors if item.is_slow(now_ms, traffic)}
        if 2 * len(slow.difference(self.mirrors)) >= len(self.operators):
            slow.clear()
        lagging = {item for item in self.operators + self.mirrors if now_ms < item.lagging_until_ms}
        current = (item for item in self.operators if item not in lagging)
        if sum(item.is_trusted(now_ms) for item in current) < self.agreement_count:
            lagging.clear()
        first = next((item for item in candidates if item.index == preferred), None)
        if first and first.is_trusted(now_ms) and first not in lagging | slow:
            return first
        if self.has_enough_trusted(now_ms):
            candidates = filter_if_any(candidates, lambda operator: operator.is_trusted(now_ms))
        else:
            candidates = sorted(candidates, key=lambda operator: -operator.connected_until_ms)
            del candidates[self.agreement_count :]
        candidates = filter_if_any(candidates, lambda item: item not in lagging)
        candidates = filter_if_any(candidates, lambda item: item not in slow)
        if is_hedge:
            candidates = filter_if_any(candidates, lambda item: item.is_connected(now_ms))
            if traffic in BLOCK_READ_TRAFFIC:
                since_ms = now_ms - _SLOW_DURATION_MS
                candidates = filter_if_any(
                    candidates, lambda item: self.has_passed(item, traffic, "answer", since_ms)
                )
            alive_until_ms = now_ms + _CONNECTION_LIFETIME_MS - _ALIVE_DURATION_MS
            candidates = filter_if_any(candidates, lambda item: item.is_connected(alive_until_ms))
        elif idle := [item for item in candidates if item.is_idle(now_ms, traffic)]:
            max_ms = 1.5 * min(item.round_trip_ms for item in idle) + _NEAR_MARGIN_MS
            candidates = [item for item in idle if item.round_trip_ms <= max_ms]
        return candidates[self.draw_number(len(candidates))]
