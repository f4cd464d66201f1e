import _thread
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Thread
from types import SimpleNamespace
from typing import Any

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from mock_committee import REGISTRY_ID
from mock_operators import (
    COMMITTEE_PATH,
    EXPIRED_HISTORY,
    NOT_READY,
    NOW_MS,
    PROOF,
    PROOF_PATH,
    REQUEST,
    ClientFactory,
    Reply,
    Routes,
    Script,
    build_acknowledgment,
    build_refusal,
    build_refused_status,
    build_registry,
    report_history,
    report_time,
)
from mock_operators import provide_client_factory as provide_client_factory
from vectors import COMMITTEE_VECTORS, TEXTS
from vidalia import (
    AccountKey,
    Client,
    RefusedError,
    RejectedError,
    SignedRequest,
    Transfer,
    UnavailableError,
    UnknownOutcomeError,
    VerifyError,
    VersionedReceipt,
)


def test_fetch_proof_past_operators_that_stall_lie_and_refuse(create_client: ClientFactory) -> None:
    client = create_client(
        [None],
        [(200, PROOF.replace('"holder":42', '"holder":43'))],
        [(200, TEXTS["unpledged"])],
        [(200, PROOF + " " * 300_000)],
        [(200, "<html>")],
        [build_refusal("not_found")],
        [NOT_READY, (200, PROOF)],
    )
    receipt = client.fetch_proof(2, pledgee=7).receipt
    assert (receipt.id, receipt.holder) == (2, 42)
    with pytest.raises(VerifyError, match="expected pledgee 8, got 7"):
        client.fetch_proof(2, pledgee=8)


def test_call_another_operator_when_first_one_stalls(create_client: ClientFactory) -> None:
    shared_script: Script = [None, (200, PROOF)]
    client = create_client(shared_script, shared_script, timeout_s=5)
    assert client.fetch_proof(2).receipt.holder == 42


def test_prefer_mirror_except_for_current_proof(create_client: ClientFactory) -> None:
    client = create_client([build_refusal("not_found")], mirrors=([(200, PROOF)],))
    assert client.fetch_proof(2, period=900_000_000).receipt.holder == 42
    with pytest.raises(RefusedError):
        client.fetch_proof(2)


@pytest.mark.parametrize("reply", [None, build_refusal("not_found"), (200, TEXTS["unpledged"])])
def test_fall_back_from_faulty_mirrors(create_client: ClientFactory, reply: Reply) -> None:
    client = create_client([(200, PROOF)], mirrors=([reply], [reply]))
    assert client.fetch_proof(2, period=900_000_000).receipt.holder == 42


def test_share_calls_among_many_threads(create_client: ClientFactory) -> None:
    script: Script = [None] * 1_000
    client = create_client(script, timeout_s=1)

    def submit_request(_: int) -> None:
        with pytest.raises(UnknownOutcomeError):
            client.submit_request(REQUEST)

    with ThreadPoolExecutor(200) as executor:
        list(executor.map(submit_request, range(200)))
    assert 1_000 - len(script) <= 48


def test_return_signing_error_as_result_of_its_entry(create_client: ClientFactory) -> None:
    routes: Routes = {
        "/v1/requests/batch": [build_refused_status("too_large")],
    }
    entries = [[Transfer(VersionedReceipt(1, 0), to)] for to in [-1, 2, 2**32]]
    client = create_client(routes | report_time(NOW_MS))
    results = client.submit_operations(AccountKey(1, bytes(32)), entries)
    assert list(map(type, results)) == [VerifyError, RefusedError, VerifyError]


def test_skip_authentic_checkpoint_that_is_not_latest(create_client: ClientFactory) -> None:
    client = create_client(
        [(200, TEXTS["old_checkpoint"])], [NOT_READY, (200, TEXTS["checkpoint"])]
    )
    assert client.fetch_checkpoint().period == 900_000_000
    assert client.fetch_checkpoint(899_999_990).period == 899_999_990


def test_refuse_proof_from_before_min_period(create_client: ClientFactory) -> None:
    with pytest.raises(UnavailableError, match="900000001 or later"):
        create_client([(200, PROOF)], timeout_s=4).fetch_proof(2, min_period=900_000_001)


def test_refuse_proof_from_before_current_period_by_default(create_client: ClientFactory) -> None:
    with pytest.raises(UnavailableError, match="900000001 or later"):
        create_client([(200, PROOF)], timeout_s=4, clock_error_ms=1).fetch_proof(2)


def test_accept_current_period_of_operator_with_slow_clock(create_client: ClientFactory) -> None:
    routes = {PROOF_PATH: [(200, PROOF)], **report_time(NOW_MS)}
    client = create_client(routes, clock_error_ms=-300_000)
    assert client.fetch_proof(2).checkpoint.period == 900_000_000


def test_refuse_checkpoint_in_future_of_operators(create_client: ClientFactory) -> None:
    routes = {PROOF_PATH: [(200, PROOF)], **report_time(NOW_MS - 300_000)}
    with pytest.raises(VerifyError, match="ends in"):
        create_client(routes, clock_error_ms=-300_000).fetch_proof(2)


def test_name_offset_of_fast_clock(create_client: ClientFactory) -> None:
    routes = {PROOF_PATH: [(200, PROOF)], **report_time(NOW_MS)}
    with pytest.raises(UnavailableError, match=r"clock is 46\.0 s ahead of"):
        create_client(routes, timeout_s=4, clock_error_ms=46_000).fetch_proof(2)


@pytest.mark.parametrize("clock_error_ms", [-25_000, 0, 45_000])
def test_date_request_by_agreed_time(create_client: ClientFactory, clock_error_ms: int) -> None:
    operators = [report_time(NOW_MS + error_ms) for error_ms in [3_600_000, 0, 0, 0]]
    client = create_client(*operators, clock_error_ms=clock_error_ms)
    encoding = client.sign_operations(AccountKey(1, bytes(32)), []).encoding
    assert int.from_bytes(encoding[102:110], "little") == NOW_MS + 20_000


def test_ignore_minority_that_confirms_wrong_clock(create_client: ClientFactory) -> None:
    asked_indexes: list[int] = []

    def answer_call(index: int, _url: str, _body: bytes) -> tuple[int, str]:
        # The first operator that is asked for the time is the faulty one.
        asked_indexes.append(index)
        return 200, json.dumps({"unix_ms": NOW_MS - 60_000 * (index == asked_indexes[0])})

    operators = [partial(answer_call, index) for index in range(4)]
    client = create_client(*operators, clock_error_ms=-60_000)
    assert client.sign_operations(AccountKey(1, bytes(32)), []).expires_at_ms == NOW_MS + 20_000


def test_sign_same_bytes_through_external_signer(create_client: ClientFactory) -> None:
    seed, registry_id = bytes(range(32)), REGISTRY_ID
    key, sign_message = AccountKey(5, seed), Ed25519PrivateKey.from_private_bytes(seed).sign
    client = create_client(report_time(NOW_MS))
    signer = SimpleNamespace(account=5, public_key=key.public_key, sign_message=sign_message)
    request = client.sign_operations(signer, [])
    nonce = int.from_bytes(request.encoding[110:114], "little")
    assert request == key.sign_request(registry_id, [], expires_at_ms=NOW_MS + 20_000, nonce=nonce)
    signer.sign_message = lambda _: bytes(70)
    with pytest.raises(VerifyError, match="expected signature length 64, got 70"):
        client.sign_operations(signer, [])


@pytest.mark.parametrize("role", ["holder", "pledgee"])
def test_refuse_none_as_expected_account(create_client: ClientFactory, role: str) -> None:
    client = create_client([(200, PROOF)])
    arguments: dict[str, Any] = {role: None}
    with pytest.raises(VerifyError, match=role):
        client.verifier.verify_receipt_proof(PROOF, receipt=2, **arguments)
    with pytest.raises(VerifyError, match=role):
        client.fetch_proof(2, **arguments)


def test_resolve_request_that_has_left_result_window(create_client: ClientFactory) -> None:
    def create_with(answer: object) -> Client:
        refusal: Routes = {"/v1/requests/batch": [build_refused_status("invalid_expiry")]}
        pruned = refusal | report_history(EXPIRED_HISTORY | {"first_timestamp_ms": 2 * NOW_MS})
        complete = (refusal | report_history(answer, NOT_READY) for _ in range(2))
        return create_client(pruned, pruned, *complete)

    result = {"outcome": "committed", "height": 9, "timestamp_ms": 1}
    result |= {"first_receipt": None, "first_account": None}
    executed = create_with(EXPIRED_HISTORY | {"result": result}).find_request(REQUEST.id)
    assert (executed.outcome, executed.result and executed.result.height) == ("committed", 9)
    client = create_with(EXPIRED_HISTORY)
    assert client.find_request(REQUEST).outcome == "expired"
    assert client.find_request(REQUEST.id).outcome == "unknown"
    with pytest.raises(RefusedError):
        client.submit_request(REQUEST)
    min_ms, max_ms = 60_000, 2 * NOW_MS
    expiries_ms = [min_ms - 1, min_ms, max_ms, max_ms + 1]
    outcomes = [client.find_request(REQUEST.id, expiry_ms).outcome for expiry_ms in expiries_ms]
    assert outcomes == ["unknown", "expired", "expired", "unknown"]


def test_acknowledge_expired_request_that_is_submitted_again(create_client: ClientFactory) -> None:
    routes: Routes = {
        "/v1/requests/batch": [build_refused_status("invalid_expiry")],
        f"/v1/requests/{REQUEST.id.hex()}": [build_acknowledgment(TEXTS["committed"])],
    }
    assert create_client(routes).submit_request(REQUEST).result.outcome == "committed"


def test_name_request_in_keyboard_interrupt(create_client: ClientFactory) -> None:
    script: Script = [None, None]

    def interrupt_after_first_call() -> None:
        while len(script) > 1:
            time.sleep(0.01)
        _thread.interrupt_main()

    # A shell starts a background job with SIGINT ignored, and interrupt_main then does nothing.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    Thread(target=interrupt_after_first_call, daemon=True).start()
    with pytest.raises(KeyboardInterrupt, match=REQUEST.id.hex()):
        create_client(script).submit_request(REQUEST)


def test_refuse_account_with_unnamed_recovery_key(create_client: ClientFactory) -> None:
    leaf = json.loads(TEXTS["account"])["leaf"]
    key, recovery_key = bytes.fromhex(leaf["key"]), bytes.fromhex(leaf["recovery_key"])
    client = create_client([(200, TEXTS["account"])])
    with pytest.raises(VerifyError, match="expected recovery key None"):
        client.check_account_keys(leaf["id"], key)
    with pytest.raises(VerifyError, match="expected signing key"):
        client.check_account_keys(leaf["id"], recovery_key, key)
    assert client.check_account_keys(leaf["id"], key, recovery_key).leaf.id == leaf["id"]


def test_report_refusal_only_from_more_operators_than_can_be_faulty(
    create_client: ClientFactory,
) -> None:
    refusal, failure = [build_refusal("not_found")], [build_refusal("internal")]
    with pytest.raises(RefusedError, match="not_found"):
        create_client(refusal, refusal, [None], [None]).fetch_proof(9)
    with pytest.raises(UnavailableError):
        create_client(refusal, failure, failure, failure, timeout_s=1.5).fetch_proof(9)


def test_report_status_of_error_page_of_proxy(create_client: ClientFactory) -> None:
    with pytest.raises(UnavailableError, match="HTTP status 502"):
        create_client([(502, "<html>Bad Gateway</html>")], timeout_s=0.5).fetch_checkpoint(1)


def test_take_registry_id_from_proof(create_client: ClientFactory) -> None:
    proof = json.dumps(COMMITTEE_VECTORS["proof"])
    forged = {COMMITTEE_PATH: [(200, proof.replace(REGISTRY_ID.hex(), "02" * 32))]}
    client = create_client(forged, forged, forged, {COMMITTEE_PATH: [NOT_READY, (200, proof)]})
    assert client.fetch_registry_id() == REGISTRY_ID


def test_resolve_each_request_of_batch_by_itself(create_client: ClientFactory) -> None:
    committed = f'{{"status":"acknowledged","acknowledgment":{TEXTS["committed"]}}}'
    refused = '{"status":"refused","error":{"code":"too_large","message":""}}'

    def answer_call(_: str, body: bytes) -> Reply:
        # The last request gets an authentic acknowledgment of another request.
        requests = json.loads(body)["requests"]
        return 200, ",".join(refused if request == "01" else committed for request in requests)

    client = create_client(answer_call, timeout_s=4)
    others = [SignedRequest(byte * 32, byte) for byte in [b"\1", b"\2"]]
    names = [type(result).__name__ for result in client.submit_requests([REQUEST, *others])]
    assert names == ["Acknowledgment", "RefusedError", "UnknownOutcomeError"]


def test_submit_past_false_rejection_and_false_refusal(create_client: ClientFactory) -> None:
    client = create_client(
        [build_acknowledgment(TEXTS["committed"].replace('"committed"', '"not_holder"'))],
        [build_refused_status("invalid_signature")],
        [(200, "<html>")],
        [(202, json.dumps({"status": "pending", "request_id": REQUEST.id.hex()}))],
        [NOT_READY, build_acknowledgment(TEXTS["committed"])],
    )
    assert client.submit_request(REQUEST).result.outcome == "committed"


@pytest.mark.parametrize(
    ("reply", "timeout_s", "error"),
    [
        (build_acknowledgment(TEXTS["rejected"]), 20, RejectedError),
        (build_refused_status("malformed_request"), 20, RefusedError),
        (build_refused_status("invalid_expiry"), 20, UnknownOutcomeError),
        (None, 0.1, UnknownOutcomeError),
    ],
)
def test_distinguish_rejection_refusal_and_unknown_outcome(
    create_client: ClientFactory, reply: Reply, timeout_s: float, error: type[Exception]
) -> None:
    with pytest.raises(error):
        create_client(
            {"/v1/requests/batch": [reply]} | report_time(NOW_MS), timeout_s=timeout_s
        ).submit_request(REQUEST)


@pytest.mark.parametrize(
    "api_urls", [[], ["http://127.0.0.1:1", "http://127.0.0.1:1/"], ["127.0.0.1:1"]]
)
def test_refuse_registry_with_no_duplicate_or_non_http_operators(api_urls: list[str]) -> None:
    with pytest.raises(VerifyError, match="registry"):
        Client(build_registry(api_urls))


def test_refuse_registry_that_lists_one_operator_under_two_urls() -> None:
    operators = [{"id": 0, "api_url": f"http://127.0.0.1:{port}"} for port in [1, 2]]
    with pytest.raises(VerifyError, match="distinct"):
        Client({**build_registry([]), "operators": operators})


@pytest.mark.parametrize("url", ["HTTP://operator.invalid:80", "http://Operator.invalid:80/"])
def test_refuse_registry_with_two_spellings_of_one_url(url: str) -> None:
    with pytest.raises(VerifyError, match="distinct"):
        Client(build_registry(["http://operator.invalid", url]))


def test_refuse_registry_of_another_format_version() -> None:
    with pytest.raises(VerifyError, match="format_version"):
        Client({**build_registry(["http://127.0.0.1:1"]), "format_version": 2})


def test_take_no_version_from_record_of_another_receipt(create_client: ClientFactory) -> None:
    other, expected = (
        (200, json.dumps({"receipts": [{"id": receipt, "version": 10 * receipt}]}))
        for receipt in [6, 5]
    )
    client = create_client([other], [NOT_READY, expected])
    assert client.fetch_versions([5]) == [VersionedReceipt(5, 50)]
