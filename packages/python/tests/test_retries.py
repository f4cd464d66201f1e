from contextlib import ExitStack
from unittest.mock import patch

import pytest

from mock_operators import LAGGING, Reply, start_operator
from vidalia.failover.driver import Exchange, FailoverDriver
from vidalia.failover.policy import Attempts, Plan
from vidalia.failover.pool import Operator, Pool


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


@pytest.mark.parametrize("reply", [LAGGING, (429, '{"code":"overloaded","message":"full"}')])
def test_record_lag_only_for_refusal_with_the_header(reply: Reply) -> None:
    with ExitStack() as stack, patch.object(Operator, "record_lag") as record_lag:
        api_url = start_operator(stack, [reply, (200, "7")], None, {})
        driver = FailoverDriver([api_url], [], 20, lambda _: None)
        stack.callback(driver.close_connections)
        assert driver.run_exchange(Exchange("/", lambda response, _: response)) == 7
        assert record_lag.call_count == (reply == LAGGING)
