"""Replays the signed results and proofs of each receipt in ledger order against the model.

The replay keeps the set of possible states, because a write with an unknown outcome may have
applied at any position between its submission and its expiry.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .evidence import Evidence
from .ledger import (
    LEDGER_ACCOUNT,
    ReceiptState,
    Request,
    execute_due_acts,
    execute_request,
    get_receipt_state,
)

END_OF_BLOCK_INDEX = 2**64


@dataclass(frozen=True)
class Observation:
    """A proved state, or a request with its signed outcome."""

    position: tuple[int, int]
    timestamp_ms: int
    received_ms: int
    content: ReceiptState | tuple[Request, str]


def collect_observations(evidence: Evidence) -> dict[int, list[Observation]]:
    observations = defaultdict(list)
    for record in evidence.records:
        position = (record.state["height"], END_OF_BLOCK_INDEX)
        content = get_receipt_state(record.receipt)
        observations[record.receipt["id"]].append(
            Observation(position, record.state["timestamp_ms"], record.received_ms, content)
        )
    for request_id, executions in evidence.executions.items():
        request = evidence.requests[request_id]
        for execution, received_ms in executions.items():
            result = (request, execution.outcome)
            observations[request.write.receipt].append(
                Observation(execution.position, execution.timestamp_ms, received_ms, result)
            )
    return observations


def expand_states(
    states: set[ReceiptState], requests: list[Request], range_ms: tuple[int, int]
) -> set[ReceiptState]:
    """Returns the states that due acts and any subset of `requests` can produce in `range_ms`."""
    states = states | execute_due_acts(states, range_ms[1])
    for request in sorted(requests, key=lambda request: request.write.version):
        states = states | {execute_request(state, request, range_ms)[1] for state in states}
    return execute_due_acts(states, range_ms[1])


def find_mismatches(evidence: Evidence) -> Iterator[tuple[Observation, str]]:
    """Yields each impossible observation. The replay then resumes from the next proved state."""
    unknown_requests = defaultdict(list)
    for request in evidence.list_unknown_requests():
        unknown_requests[request.write.receipt].append(request)
    for receipt, observations in collect_observations(evidence).items():
        states: set[ReceiptState] = set()
        previous_timestamp_ms = 0
        for observation in sorted(observations, key=lambda observation: observation.position):
            candidates = [
                request
                for request in unknown_requests[receipt]
                if evidence.first_sent_ms[request.id] <= observation.received_ms
                and request.write.is_executable(previous_timestamp_ms, observation.timestamp_ms)
            ]
            range_ms = (previous_timestamp_ms, observation.timestamp_ms)
            possible_states = expand_states(states, candidates, range_ms)
            previous_timestamp_ms = observation.timestamp_ms
            if isinstance(observation.content, ReceiptState):
                states = {
                    state
                    for state in possible_states
                    if get_receipt_state(vars(state)) == observation.content
                }
                is_possible = bool(states)
                # The proof of a held receipt lacks the state that follows the hold.
                if observation.content.holder != LEDGER_ACCOUNT:
                    states = {observation.content}
            else:
                request, actual_outcome = observation.content
                range_ms = (observation.timestamp_ms, observation.timestamp_ms)
                results = (execute_request(state, request, range_ms) for state in possible_states)
                states = {state for outcome, state in results if outcome == actual_outcome}
                is_possible = bool(states)
            if possible_states and not is_possible:
                yield (
                    observation,
                    (
                        f"receipt {receipt} at height {observation.position[0]}: "
                        f"{observation.content} contradicts the possible states {possible_states}"
                    ),
                )
