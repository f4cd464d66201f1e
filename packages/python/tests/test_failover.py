import json
from pathlib import Path
from typing import Any

import pytest

from vidalia.failover.policy import Attempts, Plan
from vidalia.failover.pool import Pool

SCENARIOS = json.loads((Path(__file__).parents[2] / "vectors/failover.json").read_bytes())


@pytest.mark.parametrize("vectors", SCENARIOS)
def test_make_same_decisions_as_shared_vectors(vectors: dict[str, Any]) -> None:
    pool = Pool(
        vectors["operator_count"],
        vectors["max_open_count"],
        vectors["seed"],
        vectors["mirror_count"],
    )
    exchanges = [Attempts(pool, Plan(**plan)) for plan in vectors["plans"]]
    assert vectors["events"]
    for now_ms, index, name, values in vectors["events"]:
        attempts = exchanges[index]
        if name == "head":
            attempts.record_head(now_ms, *values)
        elif name == "transfer":
            attempts.record_transfer(now_ms, *values)
        elif name == "finish":
            attempts.finish_call(now_ms, *values)
        elif name == "close":
            attempts.close_calls(now_ms)
        else:
            assert list(attempts.poll_calls(now_ms)) == values, f"exchange {index} at {now_ms} ms"
