"""A client reports a refusal or an expiry only if it is certain."""

import json
import time
from threading import Lock

import pytest

from mock_operators import (
    HISTORY_PATH,
    NOT_READY,
    NOW_MS,
    PROOF,
    PROOF_PATH,
    REQUEST,
    ClientFactory,
    Reply,
    Routes,
    build_acknowledgment,
    build_refusal,
    build_refused_status,
    report_time,
)
from mock_operators import provide_client_factory as provide_client_factory
from vectors import TEXTS
from vidalia import (
    RefusedError,
    SignedRequest,
    UnavailableError,
    UnknownOutcomeError,
)
from virtual_time import VirtualClock


def build_history(first_timestamp_ms: int) -> Reply:
    times = {"first_timestamp_ms": first_timestamp_ms, "last_timestamp_ms": 2 * NOW_MS}
    return 200, json.dumps({"result": None, **times})


@pytest.mark.parametrize("code", ["malformed_request", "too_large", "invalid_signature"])
def test_report_unknown_outcome_after_errors_of_whole_calls(
    create_client: ClientFactory, code: str
) -> None:
    client = create_client(*([build_refusal(code)] for _ in range(4)), timeout_s=0.5)
    with pytest.raises(UnknownOutcomeError, match=REQUEST.id.hex()):
        client.submit_request(REQUEST)


def test_refuse_oversized_request_without_call(create_client: ClientFactory) -> None:
    with pytest.raises(RefusedError, match="too_large"):
        create_client([None], timeout_s=1).submit_request(SignedRequest(bytes(32), bytes(196_609)))


def test_submit_past_refusals_of_removed_and_faulty_operator(create_client: ClientFactory) -> None:
    false = ([build_refused_status("malformed_request")] for _ in range(2))
    honest = ([NOT_READY, build_acknowledgment(TEXTS["committed"])] for _ in range(3))
    client = create_client(*false, *honest, members=range(1, 5))
    assert client.submit_request(REQUEST).result.outcome == "committed"


def test_fetch_acknowledgment_past_pruned_operators(create_client: ClientFactory) -> None:
    path = f"/v1/requests/{REQUEST.id.hex()}"
    complete = ({path: [NOT_READY, build_acknowledgment(TEXTS["committed"])]} for _ in range(2))
    client = create_client({}, {}, *complete)
    assert client.fetch_acknowledgment(REQUEST.id).result.outcome == "committed"


def test_report_pruned_request_as_unavailable(create_client: ClientFactory) -> None:
    client = create_client({HISTORY_PATH: [build_history(2 * NOW_MS)]})
    with pytest.raises(UnavailableError, match="is unknown"):
        client.fetch_acknowledgment(REQUEST.id)


def test_look_up_expired_requests_of_page_within_one_timeout(
    create_client: ClientFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    requests = [SignedRequest(bytes([byte]) * 32, bytes([byte])) for byte in range(100)]
    refusal = '{"status":"refused","error":{"code":"invalid_expiry","message":""}}'
    routes: Routes = {"/v1/requests/batch": [(200, ",".join([refusal] * 101))]}
    routes[f"/v1/requests/{REQUEST.id.hex()}"] = [build_acknowledgment(TEXTS["committed"])]
    client, clock = create_client(routes, timeout_s=4), VirtualClock(monkeypatch)
    clock.expire_exchanges(lambda exchange: str(exchange.path).endswith("/history"))
    names = [type(result).__name__ for result in client.submit_requests([*requests, REQUEST])]
    assert names == ["UnknownOutcomeError"] * 100 + ["Acknowledgment"]
    assert clock.elapsed_ms == 4_000


def test_fetch_named_period_past_restarted_operators(create_client: ClientFactory) -> None:
    restarted = ([build_refusal("period_expired")] for _ in range(2))
    client = create_client(*restarted, *([NOT_READY, (200, PROOF)] for _ in range(2)))
    assert client.fetch_proof(2, period=900_000_000).receipt.holder == 42


def test_report_expired_period_of_a_third_at_timeout(create_client: ClientFactory) -> None:
    expired = ([build_refusal("period_expired")] for _ in range(2))
    client = create_client(*expired, [NOT_READY], [NOT_READY], timeout_s=6)
    with pytest.raises(RefusedError, match="period_expired"):
        client.fetch_proof(2, period=899_999_000)


def test_report_no_expiry_while_a_member_may_keep_the_history(create_client: ClientFactory) -> None:
    expired = ([build_refusal("period_expired")] for _ in range(3))
    client = create_client(*expired, [NOT_READY], timeout_s=6)
    with pytest.raises(UnavailableError, match="3 members do not keep this history"):
        client.fetch_title(2, period=899_999_000)


def test_skip_stale_proof_after_old_acknowledgment(create_client: ClientFactory) -> None:
    client = create_client(
        {PROOF_PATH: [build_refusal("not_found")]}, mirrors=([(200, PROOF)],), clock_error_ms=60_000
    )
    after = client.verifier.verify_acknowledgment(TEXTS["committed"], REQUEST.id)
    with pytest.raises(RefusedError):  # The answer of the operator.
        client.fetch_proof(2, after=after)


def test_refuse_old_proof_of_faulty_operator_with_slow_clock(create_client: ClientFactory) -> None:
    honest = ({PROOF_PATH: [NOT_READY], **report_time(NOW_MS + 30_000)} for _ in range(3))
    client = create_client(
        {PROOF_PATH: [(200, PROOF)], **report_time(NOW_MS)}, *honest, timeout_s=3
    )
    with pytest.raises(UnavailableError):
        client.fetch_proof(2)


def test_wait_for_sole_holder_of_history(create_client: ClientFactory) -> None:
    pruned = [build_refusal("period_expired")]
    client = create_client(
        pruned, pruned, pruned, [NOT_READY, build_acknowledgment(TEXTS["committed"])]
    )
    assert client.fetch_acknowledgment(REQUEST.id).result.outcome == "committed"


def test_look_up_expired_requests_of_all_pages_within_one_timeout(
    create_client: ClientFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("vidalia.client.MAX_PAGE_REQUESTS", 1)
    requests = [SignedRequest(bytes([byte]) * 32, bytes([byte])) for byte in range(5)]
    refusal = '{"status":"refused","error":{"code":"invalid_expiry","message":""}}'
    client = create_client({"/v1/requests/batch": [(200, ",".join([refusal] * 5))]}, timeout_s=5)
    clock = VirtualClock(monkeypatch)
    clock.expire_exchanges(lambda exchange: str(exchange.path).endswith("/history"))
    assert all(isinstance(item, UnknownOutcomeError) for item in client.submit_requests(requests))
    assert clock.elapsed_ms <= 5_000


def test_look_up_expired_requests_that_together_exceed_the_timeout(
    create_client: ClientFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("vidalia.client.MAX_PAGE_REQUESTS", 1)
    refusal = '{"status":"refused","error":{"code":"invalid_expiry","message":""}}'
    requests = [SignedRequest(bytes([byte]) * 32, bytes([byte])) for byte in range(3)]
    lock = Lock()  # Serializes the lookups, as the global interpreter lock does.

    def build_reply(url: str, _: bytes) -> Reply:
        if "/requests/batch" in url:
            return 200, ",".join([refusal] * 4)
        if "/requests/" in url:
            is_committed = REQUEST.id.hex() in url
            time.sleep(0.5 * is_committed)
            with lock:
                time.sleep(1.5)
            if is_committed:
                return build_acknowledgment(TEXTS["committed"])
        return build_refusal("not_found")

    results = create_client(build_reply, timeout_s=6).submit_requests([*requests, REQUEST])
    assert not isinstance(results[-1], Exception)
