from vidalia.failover.policy import Attempts, Plan
from vidalia.failover.pool import Pool


def count_calls_to_first_operator(seed: int) -> int:
    """Operator 0 refuses transiently, and the other three fail, for the default timeout."""
    attempts = Attempts(Pool(4, 512, seed), Plan("write", needs_agreement=False, ready_at_ms=0))
    now_ms = call_count = 0
    while now_ms < 20_000:
        operators, wake_at_ms = attempts.poll_calls(now_ms)
        for operator in operators:
            attempts.finish_call(now_ms, operator, "failed" if operator else 1_000)
        call_count += operators.count(0)
        now_ms = now_ms + 1 if operators else wake_at_ms
    return call_count


def test_retry_only_answering_operator_before_the_timeout() -> None:
    # A backoff takes at most 1.5 s, so 20 s have at least three rotations through four operators.
    assert min(map(count_calls_to_first_operator, range(2_000))) >= 4
