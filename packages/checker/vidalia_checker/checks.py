"""One function for each check. Each yields a description of every violation that it finds."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

from .evidence import Evidence
from .ledger import ReceiptState
from .protocol import PERIOD_MS, get_period_end_ms
from .record import Exchange
from .replay import find_mismatches

# Promise 5 allows 5 s from the start of a period, and the lag runs from its end.
MAX_CHECKPOINT_LAG_MS = 5000 - PERIOD_MS
BACKFILL_PERIOD_COUNT = 150


def describe_invalid_responses(evidence: Evidence, *routes: str) -> Iterator[str]:
    for exchange, error in evidence.invalid_responses:
        if exchange.route in routes and evidence.is_honest(exchange):
            yield f"operator {exchange.operator} at {exchange.received_ms}: {error}"


def list_periods(evidence: Evidence) -> range:
    """Returns the periods that ended while writes ran."""
    trailer = evidence.record.trailer
    return range(trailer.start_ms // PERIOD_MS, trailer.audit_start_ms // PERIOD_MS)


def is_period_exempt(evidence: Evidence, period: int) -> bool:
    end_ms = get_period_end_ms(period)
    return evidence.assumptions.is_exempt(end_ms, end_ms + MAX_CHECKPOINT_LAG_MS)


def get_checkpoint_lag_ms(evidence: Evidence, period: int) -> float:
    return evidence.period_received_ms.get(period, float("inf")) - get_period_end_ms(period)


def list_final_proofs(evidence: Evidence) -> list[Exchange]:
    min_period = list_periods(evidence).stop
    return [
        proof for proof in evidence.proofs if proof.response["checkpoint"]["period"] >= min_period
    ]


def check_acknowledgment_validity(evidence: Evidence) -> Iterator[str]:
    return describe_invalid_responses(evidence, "submit", "result")


def check_unique_outcome(evidence: Evidence) -> Iterator[str]:
    request_ids: dict[tuple[int, int], str] = {}
    for request_id, executions in evidence.executions.items():
        if len(executions) > 1:
            yield f"request {request_id} has the results {list(executions)}"
        for execution in executions:
            if (other_id := request_ids.setdefault(execution.position, request_id)) != request_id:
                yield f"position {execution.position} has requests {other_id} and {request_id}"


def check_request_validity(evidence: Evidence) -> Iterator[str]:
    for request_id, executions in evidence.executions.items():
        request = evidence.requests[request_id]
        for execution in executions:
            if not (
                request.has_valid_signature
                and request.write.is_executable(execution.timestamp_ms, execution.timestamp_ms)
                and request.write.expires_at_ms == execution.expires_at_ms
            ):
                yield f"the signature or expiry of {request} does not admit {execution}"


def check_real_time_order(evidence: Evidence) -> Iterator[str]:
    results = [
        (execution.position, received_ms, request_id)
        for request_id, executions in evidence.executions.items()
        for execution, received_ms in executions.items()
    ]
    successor_ms, successor_id = float("inf"), ""
    for _, received_ms, request_id in sorted(results, reverse=True):
        if successor_ms < (sent_ms := evidence.first_sent_ms[request_id]):
            yield (
                f"request {request_id}, sent at {sent_ms}, executed before "
                f"request {successor_id}, acknowledged at {successor_ms}"
            )
        if received_ms < successor_ms:
            successor_ms, successor_id = received_ms, request_id


def check_write_model(evidence: Evidence) -> Iterator[str]:
    for observation, description in find_mismatches(evidence):
        if not isinstance(observation.content, ReceiptState):
            yield description


def check_durability(evidence: Evidence) -> Iterator[str]:
    """Requires a final proof past each commit; `check_proof_model` compares its content."""
    final_versions = defaultdict(list)
    for proof in list_final_proofs(evidence):
        receipt = proof.response["receipt"]
        final_versions[receipt["id"]].append(receipt["version"])
    for request_id, executions in evidence.executions.items():
        write = evidence.requests[request_id].write
        versions = final_versions[write.receipt]
        is_committed = any(execution.outcome == "committed" for execution in executions)
        if is_committed and min(versions, default=0) <= write.version:
            yield f"{write} committed, but the final proofs have the versions {versions}"


def check_equal_roots(evidence: Evidence) -> Iterator[str]:
    yield from describe_invalid_responses(evidence, "status", "block")
    for height, roots in evidence.roots.items():
        if len(roots) > 1:
            yield f"height {height} has the roots {roots}"


def check_unique_period_root(evidence: Evidence) -> Iterator[str]:
    for period, roots in evidence.period_roots.items():
        if len(roots) > 1:
            yield f"period {period} has the signed roots {sorted(roots)}"


def check_checkpoint_validity(evidence: Evidence) -> Iterator[str]:
    return describe_invalid_responses(evidence, "checkpoint")


def check_proof_validity(evidence: Evidence) -> Iterator[str]:
    return describe_invalid_responses(evidence, "proof", "block_proof")


def check_nonce_freshness(evidence: Evidence) -> Iterator[str]:
    """Requires that the block of a nonce follows every block that was known before the call."""
    known_blocks = sorted(
        [
            (received_ms, execution.position[0])
            for executions in evidence.executions.values()
            for execution, received_ms in executions.items()
        ]
        + [(record.received_ms, record.state["height"]) for record in evidence.records]
    )
    max_heights = [0, *itertools.accumulate((height for _, height in known_blocks), max)]
    for proof in evidence.block_proofs:
        known_height = max_heights[bisect.bisect_left(known_blocks, (proof.sent_ms, 0))]
        height = proof.response["block"]["record"]["height"]
        if "nonce" in proof.parameters and height <= known_height:
            yield f"a nonce of {proof.sent_ms} has height {height}, but {known_height} was known"


def check_period_content(evidence: Evidence) -> Iterator[str]:
    """Requires that a period's root is that of the last block before the period's end."""
    blocks = sorted(
        (timestamp_ms, height) for height, timestamp_ms in evidence.timestamps_ms.items()
    )
    heights = {root: height for height, roots in evidence.roots.items() for root in roots}
    for period, roots in evidence.period_roots.items():
        index = bisect.bisect_left(blocks, (get_period_end_ms(period), 0))
        min_height = blocks[index - 1][1] if index else 0
        max_height = blocks[index][1] - 1 if index < len(blocks) else float("inf")
        for height in map(heights.get, roots):
            # A root of unknown height can only be that of an unobserved block in the range.
            if (
                min_height == max_height
                if height is None
                else not min_height <= height <= max_height
            ):
                yield f"period {period}: height {height} is not in {min_height}..={max_height}"


def check_proof_model(evidence: Evidence) -> Iterator[str]:
    for observation, description in find_mismatches(evidence):
        if isinstance(observation.content, ReceiptState):
            yield description


def check_immutable_fields(evidence: Evidence) -> Iterator[str]:
    initial_fields: dict[int, object] = {}
    for record in evidence.records:
        receipt = record.receipt
        fields = (receipt | dict.fromkeys(("holder", "pledgee", "version")), record.terms)
        if initial_fields.setdefault(receipt["id"], fields) != fields:
            yield f"the terms or an immutable field of {receipt} changed at {record.received_ms}"


def check_checkpoint_lag(evidence: Evidence) -> Iterator[str]:
    for period in list_periods(evidence):
        lag_ms = get_checkpoint_lag_ms(evidence, period)
        if lag_ms > MAX_CHECKPOINT_LAG_MS and not is_period_exempt(evidence, period):
            yield f"period {period}, which ended at {get_period_end_ms(period)}: lag {lag_ms} ms"


def check_checkpoint_backfill(evidence: Evidence) -> Iterator[str]:
    """Requires each period's checkpoint, unless it has no known block and left the backfill."""
    block_periods = {time_ms // PERIOD_MS for time_ms in evidence.timestamps_ms.values()}
    for period in list_periods(evidence):
        if period not in evidence.period_received_ms:
            later_times_ms = [
                time_ms for other, time_ms in evidence.period_received_ms.items() if other > period
            ]
            backfill_end_ms = get_period_end_ms(period + BACKFILL_PERIOD_COUNT)
            if period in block_periods or min(later_times_ms, default=0) < backfill_end_ms:
                yield f"no operator served a checkpoint of period {period}"


def check_block_timestamps(evidence: Evidence) -> Iterator[str]:
    for earlier, later in itertools.pairwise(sorted(evidence.timestamps_ms.items())):
        if earlier[1] >= later[1]:
            yield f"(height, timestamp_ms) {earlier} is followed by {later}"


def check_write_progress(evidence: Evidence) -> Iterator[str]:
    """An exempt interval lets a request expire, but one that has committed must be acknowledged."""
    proved_versions: dict[int, list[int]] = defaultdict(list)
    for proof in evidence.proofs:
        receipt = proof.response["receipt"]
        proved_versions[receipt["id"]].append(receipt["version"])
    acknowledged_versions = {
        (request.write.receipt, request.write.version)
        for request in evidence.requests.values()
        if any(result.outcome == "committed" for result in evidence.executions.get(request.id, ()))
    }
    for request in evidence.list_unknown_requests():
        sent_ms, write = evidence.first_sent_ms[request.id], request.write
        versions = proved_versions.get(write.receipt, [0])
        if not evidence.assumptions.is_exempt(sent_ms, write.expires_at_ms):
            yield f"request {request.id}, sent at {sent_ms}, has no acknowledgment"
        elif (
            min(versions) <= write.version < max(versions)
            and (write.receipt, write.version) not in acknowledged_versions
        ):
            yield f"receipt {write.receipt} left version {write.version} without an acknowledgment"


def check_refusal_reason(evidence: Evidence) -> Iterator[str]:
    """Rejects errors that deny a valid signature, a valid encoding or an existing receipt."""
    for exchange in filter(evidence.is_honest, evidence.record.exchanges):
        code = get_error_code(exchange)
        if (
            code == "malformed_request"
            or (code == "not_found" and exchange.route == "proof")
            or (
                code == "invalid_signature"
                and exchange.route == "submit"
                and evidence.get_request(exchange).has_valid_signature
            )
        ):
            yield f"false refusal: {exchange}"


def get_error_code(exchange: Exchange) -> str:
    error = exchange.response.get("error", exchange.response)
    return str(error.get("code", "")) if isinstance(error, dict) else ""


def check_operator_recovery(evidence: Evidence) -> Iterator[str]:
    record, assumptions = evidence.record, evidence.assumptions
    serving = {proof.operator for proof in list_final_proofs(evidence)}
    signing = {
        report.operator
        for report in evidence.root_reports
        if report.sent_ms >= record.trailer.audit_start_ms and report.response.get("signing")
    }
    exempt_operators = assumptions.lying_operators | assumptions.stopped_operators
    for operator in range(len(record.header.operator_urls)):
        if operator not in (serving & signing) | exempt_operators:
            yield (
                f"operator {operator} in the final audit: signing {operator in signing}, "
                f"served a proof {operator in serving}"
            )


def check_coverage(evidence: Evidence) -> Iterator[str]:
    """Fails a record in which other checks would pass for lack of data."""
    executions = itertools.chain.from_iterable(evidence.executions.values())
    if not any(execution.outcome == "committed" for execution in executions):
        yield "no write committed"
    if all(is_period_exempt(evidence, period) for period in list_periods(evidence)):
        yield "no period is outside the exempt intervals"
    proved_receipts = {
        proof.response["receipt"]["id"]
        for proof in evidence.proofs
        if proof.received_ms <= evidence.record.trailer.start_ms
    }
    for receipt in {
        request.write.receipt for request in evidence.requests.values()
    } - proved_receipts:
        yield f"receipt {receipt} has no initial proof"


CHECKS: dict[str, list[Callable[[Evidence], Iterator[str]]]] = {
    "1": [
        check_acknowledgment_validity,
        check_unique_outcome,
        check_request_validity,
        check_real_time_order,
        check_write_model,
        check_durability,
    ],
    "2": [check_equal_roots],
    "3": [check_unique_period_root],
    "4": [
        check_checkpoint_validity,
        check_proof_validity,
        check_nonce_freshness,
        check_period_content,
        check_proof_model,
        check_immutable_fields,
    ],
    "5": [check_checkpoint_lag],
    "other": [
        check_checkpoint_backfill,
        check_block_timestamps,
        check_write_progress,
        check_refusal_reason,
        check_operator_recovery,
        check_coverage,
    ],
}
