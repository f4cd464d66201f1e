"""The duration of a live read on a dead link, in virtual time."""

import time

import pytest

from mock_operators import ClientFactory
from mock_operators import provide_client_factory as provide_client_factory
from vidalia import Client, UnavailableError
from vidalia.failover.driver import Exchange, OperatorPool


def measure_failed_read_s(client: Client) -> float:
    """Returns the duration of `fetch_proof` if every exchange lasts until its timeout."""
    elapsed_s = 0.0

    def expire_exchange(pool: OperatorPool, exchange: Exchange[object]) -> None:
        nonlocal elapsed_s
        elapsed_s += exchange.timeout_s or pool.timeout_s
        raise UnavailableError("no operator answered")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: elapsed_s)
        patch.setattr(OperatorPool, "run_exchange", expire_exchange)
        with pytest.raises(UnavailableError):
            client.fetch_proof(2)
    return elapsed_s


@pytest.mark.parametrize("timeout_s", [11, 20])
def test_count_clock_measurements_toward_timeout(
    create_client: ClientFactory, timeout_s: int
) -> None:
    assert measure_failed_read_s(create_client([None], timeout_s=timeout_s)) == timeout_s


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_end_live_read_at_short_timeout(create_client: ClientFactory) -> None:
    if (duration_s := measure_failed_read_s(create_client([None], timeout_s=5))) > 5:
        pytest.fail(f"known issue: a read with timeout_s=5 took {duration_s} s")
