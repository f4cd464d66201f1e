"""The reads that precede a release."""

from contextlib import suppress
from typing import Any
from unittest.mock import Mock

import pytest

from vidalia import UnavailableError
from vidalia.failover.driver import Exchange, UnconfirmedError, get_monotonic_ms
from vidalia.pledges import PledgeCall, PledgeReader, VersionRange
from vidalia.versions import fetch_earlier_records


@pytest.mark.parametrize(
    ("versions", "expected"),
    [([2**32 - 1, 1, 1, 1], 1), ([0, 0, 1, 1], 1), ([0, 1, 0], 1), ([1, 1], float("inf"))],
)
def test_ignore_version_that_one_operator_overstates(versions: list[int], expected: float) -> None:
    def run_exchange(exchange: Exchange[object]) -> object:
        for index, version in enumerate(versions if exchange.path == "/v1/receipts" else []):
            with suppress(UnconfirmedError):
                return exchange.accept_response(
                    {"receipts": [{"id": 5, "version": version}]}, str(index)
                )
        raise UnavailableError("no operator answered")

    pool = Mock(timeout_s=20, quorum=3, agreement_count=2, run_exchange=run_exchange)
    reader = PledgeReader(pool, Mock(), Mock(), Mock(), Mock())
    assert reader.fetch_range(PledgeCall(5, 1, get_monotonic_ms())).max_version == expected


def test_report_no_change_if_operator_states_version_of_no_pledge() -> None:
    documents = Mock(fetch_batch_proof=Mock(side_effect=UnavailableError("no operator answered")))
    reader, conflict = PledgeReader(Mock(timeout_s=20), Mock(), Mock(), documents, Mock()), Mock()
    conflict.block.record.timestamp_ms = 0
    versions = VersionRange(2**32 - 1, 2**32 - 1)
    with pytest.raises(UnavailableError, match="nothing changed"):
        reader.find_unchanged_version(PledgeCall(5, 1, 0), versions, conflict)


def test_prove_earlier_versions_on_slow_link() -> None:
    def run_exchange(exchange: Exchange[object]) -> object:
        if exchange.build_body is None:
            return 900_000_000
        body: Any = exchange.build_body("")
        if 0.1 * len(body["receipts"]) > (exchange.timeout_s or 20):
            raise UnavailableError("the response was still arriving")
        return dict.fromkeys(body["receipts"])

    pool = Mock(timeout_s=20, run_exchange=run_exchange)
    assert len(fetch_earlier_records(pool, Mock(), range(250), get_monotonic_ms())) == 250
