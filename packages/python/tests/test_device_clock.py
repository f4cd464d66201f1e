"""Neither a live read nor a write rests on the clocks of the device."""

import time
from collections.abc import Callable
from contextlib import suppress

import pytest

from mock_operators import NOW_MS, build_registry
from vidalia import AccountKey, Client, Transfer, UnavailableError, VersionedReceipt
from vidalia.failover.driver import Call, Exchange, UnconfirmedError
from vidalia.operator_pool import OperatorPool
from virtual_time import COMMITTEE, VirtualClock, replace_exchanges

KEY = AccountKey(7, bytes(32))


def create_client(
    patch: pytest.MonkeyPatch,
    get_time_ms: Callable[[], int],
    build_response: Callable[[Exchange[object]], object],
    member_count: int = 4,
) -> Client:
    """The first `member_count` of 4 members send what `build_response` returns, unless None."""

    def run_exchange(exchange: Exchange[object]) -> object:
        sent_at_s, response = time.monotonic(), build_response(exchange)
        for key in COMMITTEE.identity_keys[: member_count if response else 0]:
            with suppress(UnconfirmedError):
                call = Call("", sent_at_s, time.monotonic(), member=key.hex())
                return exchange.accept_response(response, call)
        raise UnavailableError("no operator answered")

    replace_exchanges(patch, run_exchange)
    registry = build_registry([f"http://{index}.invalid" for index in range(4)])
    return Client({**registry, "registry_id": "01" * 32}, get_time_ms=get_time_ms)


def create_reader(
    patch: pytest.MonkeyPatch, get_time_ms: Callable[[], int], get_operator_ms: Callable[[], int]
) -> Callable[[], int]:
    """The result makes a live read, and returns the end of the period that it requires."""

    def build_response(exchange: Exchange[object]) -> object:
        periods.append(exchange.period or 0)
        return {"unix_ms": get_operator_ms()} if exchange.path == "/v1/status" else None

    def read_period_end_ms() -> int:
        with pytest.raises(UnavailableError):
            client.fetch_proof(2)
        return 2_000 * (periods[-1] + 1)

    VirtualClock(patch)
    periods: list[int] = []
    client = create_client(patch, get_time_ms, build_response)
    return read_period_end_ms


def test_require_current_period_although_slow_clock_is_corrected_during_read(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def correct_clock(*_: object) -> object:
        lags_ms.append(0)
        return COMMITTEE

    lags_ms = [60_000]
    read_period_end_ms = create_reader(monkeypatch, lambda: NOW_MS - lags_ms[-1], lambda: NOW_MS)
    monkeypatch.setattr(OperatorPool, "fetch_committee", correct_clock)
    assert read_period_end_ms() == NOW_MS + 501


def test_require_current_period_after_pause_of_both_clocks(monkeypatch: pytest.MonkeyPatch) -> None:
    operator_ms = NOW_MS
    read_period_end_ms = create_reader(monkeypatch, lambda: NOW_MS, lambda: operator_ms)
    assert read_period_end_ms() == NOW_MS + 501
    operator_ms += 16_000
    assert read_period_end_ms() == operator_ms + 501


@pytest.mark.parametrize("member_count", [4, 1])
def test_date_request_by_operators_after_failed_measurement(
    monkeypatch: pytest.MonkeyPatch, member_count: int
) -> None:
    def build_status(exchange: Exchange[object]) -> object:
        exchanges.append(exchange)
        return {"unix_ms": NOW_MS} if len(exchanges) > 1 else None

    VirtualClock(monkeypatch)
    exchanges: list[Exchange[object]] = []
    client = create_client(monkeypatch, lambda: NOW_MS + 180_000, build_status, member_count)
    for _ in range(2):
        assert client.sign_operations(KEY, []).expires_at_ms == NOW_MS + 20_000
    assert sum(exchange.committee is None for exchange in exchanges) == 3


@pytest.mark.parametrize(("member_count", "expected_offset_ms"), [(1, 0), (4, -600_000)])
def test_discard_only_unagreed_offset_that_a_response_contradicts(
    monkeypatch: pytest.MonkeyPatch, member_count: int, expected_offset_ms: int
) -> None:
    def build_status(exchange: Exchange[object]) -> object:
        is_failing = operator_ms == NOW_MS and exchange.needs_agreement
        return None if is_failing else {"unix_ms": operator_ms}

    VirtualClock(monkeypatch)
    operator_ms = NOW_MS - 600_000
    client = create_client(monkeypatch, lambda: NOW_MS, build_status, member_count)
    assert client.sign_operations(KEY, []).expires_at_ms == operator_ms + 20_000
    operator_ms = NOW_MS
    client._clock.record_operator_time(operator_ms)
    assert client.sign_operations(KEY, []).expires_at_ms == NOW_MS + expected_offset_ms + 20_000


def test_sign_nothing_while_no_operator_states_time(monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(UnavailableError):
        create_client(monkeypatch, lambda: NOW_MS, lambda _: None).sign_operations(KEY, [])


@pytest.mark.parametrize(("age_ms", "expected"), [(5_000, 2), (2_000, 2**32 - 1)])
def test_sign_only_holding_from_before_stall(
    monkeypatch: pytest.MonkeyPatch, age_ms: int, expected: int
) -> None:
    def build_response(exchange: Exchange[object]) -> object:
        clock.elapsed_ms = 5_000
        age = {"version": 2, "age_ms": age_ms, "is_exact": True}
        responses = {
            "/v1/receipts/5": {"id": 5, "version": 2},
            "/v1/receipts/ages": {"ages": [age]},
        }
        return responses.get(str(exchange.path))

    def build_transfer(receipt: VersionedReceipt) -> Transfer:
        versions.append(receipt.version)
        return Transfer(receipt, 9)

    clock, versions = VirtualClock(monkeypatch), list[int]()
    monkeypatch.setattr(time, "time", lambda: clock.elapsed_ms / 1_000)
    client = create_client(monkeypatch, lambda: NOW_MS, build_response)
    with pytest.raises(UnavailableError):
        client.write_receipt(KEY, 5, build_transfer)
    assert versions[-1] == expected
