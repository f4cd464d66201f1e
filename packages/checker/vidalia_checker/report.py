"""Runs every check, and summarizes the violations and the amount of evidence."""

import itertools
import math
from collections import Counter
from collections.abc import Iterable

from . import checks
from .evidence import Assumptions, Evidence
from .protocol import Json, get_period_end_ms
from .record import Record

MAX_EXAMPLE_COUNT = 5


def summarize_samples(samples: Iterable[float]) -> dict[str, float]:
    values = sorted(filter(math.isfinite, samples))
    if not values:
        return {"count": 0}
    return {"count": len(values), "p50": values[len(values) // 2], "max": values[-1]}


def list_late_intervals(evidence: Evidence) -> list[Json]:
    """Returns each run of late periods, exempt or not, with the time at which signing resumed."""

    def is_late(period: int) -> bool:
        return checks.get_checkpoint_lag_ms(evidence, period) > checks.MAX_CHECKPOINT_LAG_MS

    intervals = []
    for is_group_late, group in itertools.groupby(checks.list_periods(evidence), is_late):
        if is_group_late:
            periods = list(group)
            times_ms = [
                time_ms
                for period, time_ms in evidence.period_received_ms.items()
                if period >= periods[0]
            ]
            intervals.append(
                {
                    "first_period_end_ms": get_period_end_ms(periods[0]),
                    "period_count": len(periods),
                    "resumed_ms": min(times_ms, default=None),
                }
            )
    return intervals


def check_record(record: Record, assumptions: Assumptions) -> dict[str, Json]:
    evidence = Evidence(record, assumptions)
    violations = {
        check.__name__.removeprefix("check_"): {
            "promise": promise,
            "count": len(descriptions),
            "examples": descriptions[:MAX_EXAMPLE_COUNT],
        }
        for promise, promise_checks in checks.CHECKS.items()
        for check in promise_checks
        if (descriptions := list(check(evidence)))
    }
    responses = Counter(
        f"{exchange.route} {exchange.http_status} {checks.get_error_code(exchange)}".strip()
        for exchange in record.exchanges
    )
    return {
        **vars(record.trailer),
        "operator_count": len(record.header.operator_urls),
        "exchange_count": len(record.exchanges),
        "responses": dict(sorted(responses.items())),
        "invalid_response_count": len(evidence.invalid_responses),
        "request_count": len(evidence.requests),
        "outcomes": Counter(min(executions).outcome for executions in evidence.executions.values()),
        "unknown_outcome_count": len(evidence.list_unknown_requests()),
        "proof_count": len(evidence.proofs),
        "block_proof_count": Counter(
            "nonce" if "nonce" in proof.parameters else "min_height"
            for proof in evidence.block_proofs
        ),
        "root_report_count": len(evidence.root_reports),
        "period_count": len(checks.list_periods(evidence)),
        "checkpoint_lag_ms": summarize_samples(
            checks.get_checkpoint_lag_ms(evidence, period)
            for period in checks.list_periods(evidence)
            if not checks.is_period_exempt(evidence, period)
        ),
        "late_intervals": list_late_intervals(evidence),
        "violations": violations,
    }
