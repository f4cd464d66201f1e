"""The duration of a live read, and the operators that it needs."""

import json
import time

import pytest

from mock_operators import (
    NOT_READY,
    NOW_MS,
    PROOF,
    PROOF_PATH,
    ClientFactory,
    Reply,
    Routes,
    build_refusal,
    build_registry,
    report_time,
)
from mock_operators import provide_client_factory as provide_client_factory
from vectors import TEXTS
from vidalia import Client, UnavailableError
from vidalia.failover.driver import Call, Exchange
from virtual_time import VirtualClock, answer_as_members, replace_exchanges


@pytest.mark.parametrize("timeout_s", [1, 5, 11, 20])
@pytest.mark.parametrize("silent_path", ["/v1/committee/proof", "/v1/status"])
def test_count_clock_measurements_toward_timeout(
    create_client: ClientFactory, monkeypatch: pytest.MonkeyPatch, timeout_s: int, silent_path: str
) -> None:
    client, clock = create_client(*[[None]] * 4, timeout_s=timeout_s), VirtualClock(monkeypatch)
    clock.expire_exchanges(lambda exchange: str(exchange.path).startswith(silent_path))
    with pytest.raises(UnavailableError):
        client.fetch_proof(2)
    assert clock.elapsed_ms == 1_000 * timeout_s


def test_accept_no_live_proof_if_only_one_operator_answers(create_client: ClientFactory) -> None:
    faulty: Routes = {PROOF_PATH: [(200, PROOF)], **report_time(NOW_MS)}
    client = create_client(faulty, *[lambda *_: NOT_READY] * 3, timeout_s=4)
    with pytest.raises(UnavailableError, match="confirm the time"):
        client.fetch_proof(2)


def test_wait_whole_timeout_for_operators_that_keep_the_data(create_client: ClientFactory) -> None:
    ready_at = time.monotonic() + 7

    def answer_late(url: str, _body: bytes) -> Reply:
        if url == "/v1/status":
            return report_time(NOW_MS)[url][0]
        return (200, PROOF) if time.monotonic() > ready_at else NOT_READY

    refusing: Routes = {PROOF_PATH: [build_refusal("disabled")], **report_time(NOW_MS)}
    client = create_client(refusing, refusing, answer_late, answer_late, timeout_s=60)
    assert client.fetch_proof(2).receipt.id == 2


def test_measure_clock_once_although_no_operator_answers(monkeypatch: pytest.MonkeyPatch) -> None:
    paths: list[object] = []

    def fail_exchange(exchange: Exchange[object]) -> None:
        paths.append(exchange.path)
        raise UnavailableError("no operator answered")

    replace_exchanges(monkeypatch, fail_exchange)
    client = Client(build_registry(["http://operator.invalid"]))
    for _ in range(2):
        client._clock.check_offset()
    assert paths == ["/v1/status"]


def test_forget_known_period_after_reset_of_registry_time(create_client: ClientFactory) -> None:
    client = create_client([(200, PROOF)])
    client._reader.record_period((NOW_MS + 3_600_000) // 2_000)
    assert client.fetch_proof(2).checkpoint.period == NOW_MS // 2_000


def test_read_checkpoint_again_after_finding_slow_clock(create_client: ClientFactory) -> None:
    routes: Routes = {
        "/v1/checkpoints/latest": [(200, TEXTS["checkpoint"])],
        **report_time(NOW_MS + 20_000),
    }
    client = create_client(routes, timeout_s=3, clock_error_ms=-3_600_000)
    with pytest.raises(UnavailableError):
        client.fetch_checkpoint()


def test_allow_for_delay_of_reported_time(monkeypatch: pytest.MonkeyPatch) -> None:
    elapsed_ms, reads = 0, list[Exchange[object]]()

    def run_exchange(exchange: Exchange[object]) -> object:
        nonlocal elapsed_ms
        if exchange.path == "/v1/status":
            elapsed_ms += 10_000
            return answer_as_members(exchange, {"unix_ms": NOW_MS})
        reads.append(exchange)
        raise UnavailableError("no operator answered")

    monkeypatch.setattr(time, "monotonic", lambda: elapsed_ms / 1_000)
    monkeypatch.setattr(time, "monotonic_ns", lambda: elapsed_ms * 1_000_000)
    replace_exchanges(monkeypatch, run_exchange)
    registry = build_registry([f"http://{index}.invalid" for index in range(4)])
    with pytest.raises(UnavailableError):
        Client(registry, get_time_ms=lambda: NOW_MS - 60_000 + elapsed_ms).fetch_proof(2)
    # The period ends 501 ms after the start, and the rest of the delay counts toward the timeout.
    [read] = reads
    assert (read.period, round(1_000 * (read.timeout_s or 0))) == (900_000_000, 10_501)


def test_keep_known_period_if_time_of_operators_is_unknown(create_client: ClientFactory) -> None:
    client = create_client({PROOF_PATH: [(200, PROOF)]}, timeout_s=1)
    client._reader.record_period((NOW_MS + 60_000) // 2_000)
    with pytest.raises(UnavailableError):
        client.fetch_proof(2)


def measure_period_ends_ms(outage_ms: int, clock_error_ms: int) -> list[int]:
    """Returns the time from the start of each of two live reads to the end of its period."""
    elapsed_ms, started_at_ms, end_times_ms = 0, 0, list[int]()

    def run_exchange(exchange: Exchange[object]) -> object:
        nonlocal elapsed_ms
        elapsed_ms = outage_ms
        if exchange.path == "/v1/status":
            return answer_as_members(exchange, {"unix_ms": NOW_MS + elapsed_ms})
        assert exchange.period
        end_times_ms.append(2_000 * (exchange.period + 1) - NOW_MS - started_at_ms)
        raise UnavailableError("no operator answered")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: elapsed_ms / 1_000)
        patch.setattr(time, "monotonic_ns", lambda: elapsed_ms * 1_000_000)
        replace_exchanges(patch, run_exchange)
        registry = build_registry([f"http://{index}.invalid" for index in range(4)])
        client = Client(registry, get_time_ms=lambda: NOW_MS + clock_error_ms + elapsed_ms)
        for _ in range(2):
            started_at_ms = elapsed_ms
            with pytest.raises(UnavailableError):
                client.fetch_proof(2)
    return end_times_ms


def test_read_with_fast_clock_after_link_outage() -> None:
    assert measure_period_ends_ms(0, 8_000) == [8_501, 8_501]
    assert measure_period_ends_ms(16_000, 8_000) == [16_501, 8_501]


def test_add_no_past_outage_to_live_read() -> None:
    assert measure_period_ends_ms(16_000, 0) == [16_501, 501]


def test_accept_current_proof_despite_delayed_time(monkeypatch: pytest.MonkeyPatch) -> None:
    elapsed_ms = 0

    def run_exchange(exchange: Exchange[object]) -> object:
        nonlocal elapsed_ms
        if exchange.path != "/v1/status":
            return exchange.accept_response(json.loads(PROOF), Call(""))
        if elapsed_ms == 0:
            elapsed_ms = 10_000
            return answer_as_members(exchange, {"unix_ms": NOW_MS - elapsed_ms})
        raise UnavailableError("no operator answered")

    replace_exchanges(monkeypatch, run_exchange)
    registry = build_registry([f"http://{index}.invalid" for index in range(4)])
    client = Client(registry, get_time_ms=lambda: NOW_MS - 70_000 + elapsed_ms)
    assert client.fetch_proof(2).checkpoint.period == NOW_MS // 2_000
