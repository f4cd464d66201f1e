import json
from pathlib import Path

from vidalia.failover.policy import Attempts, Plan
from vidalia.failover.pool import Pool


def test_make_same_decisions_as_shared_vectors() -> None:
    vectors = json.loads((Path(__file__).parents[2] / "vectors/failover.json").read_bytes())
    pool = Pool(vectors["operator_count"], vectors["max_open_count"], vectors["seed"])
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
            attempts.close_calls()
        else:
            assert list(attempts.poll_calls(now_ms)) == values, f"exchange {index} at {now_ms} ms"
