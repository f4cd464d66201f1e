"""An answer without a proof needs the signatures of distinct proved members."""

import json
import re
from collections.abc import Callable
from dataclasses import replace
from hashlib import sha256
from typing import Any

import pytest

from mock_committee import PERIOD, build_committee_proof, sign_answer
from mock_operators import (
    COMMITTEE_PATH,
    EXPIRED_HISTORY,
    HISTORY_PATH,
    NOT_READY,
    NOW_MS,
    PROOF,
    PROOF_PATH,
    REQUEST,
    ClientFactory,
    Reply,
    Routes,
    build_refusal,
    build_refused_status,
    report_history,
    report_time,
    select_script,
)
from mock_operators import provide_client_factory as provide_client_factory
from vectors import COMMITTEE_VECTORS, TEXTS, VECTORS
from vidalia import (
    AccountKey,
    Client,
    RefusedError,
    UnavailableError,
    UnknownOutcomeError,
    Verifier,
    VerifyError,
)
from vidalia.answer_signature import split_signature
from vidalia.committee import verify_committee_proof
from vidalia.feed import fetch_page_since

EMPTY_PAGE = json.dumps({"changes": [], "next_cursor": 1 << 40, "has_more": False})
ROUTES: Routes = {
    PROOF_PATH: [(200, PROOF)],
    "/v1/accounts/1/proof": [(200, TEXTS["account"])],
    "/v1/requests/batch": [build_refused_status("invalid_signature")],
    **report_history(EXPIRED_HISTORY),
    **report_time(NOW_MS),
}


def answer_call(url: str, body: bytes) -> Reply:
    if url.startswith("/v1/changes"):
        digest = json.dumps({"digest": sha256(EMPTY_PAGE.encode()).hexdigest()})
        return 200, digest if "digest=true" in url else EMPTY_PAGE
    return select_script(ROUTES, url, body)[0]


def fetch_change_count(client: Client) -> int:
    # The vectors prove only account 1.
    proof = client.fetch_account_proof(1, period=PERIOD)
    return len(fetch_page_since(client._pool, "/v1/changes?cursor=0", (0, None), proof).changes)


READS: dict[str, tuple[Callable[[Client], object], object]] = {
    "feed": (fetch_change_count, 0),
    "expiry": (lambda client: client.find_request(REQUEST).outcome, "expired"),
    "time": (lambda client: client.fetch_proof(2).receipt.holder, 42),
    "refused read": (lambda client: client.fetch_proof(9, period=PERIOD), "not_found"),
    "refused version": (lambda client: client.fetch_versions([9]), "not_found"),
    "refused write": (lambda client: client.submit_request(REQUEST), "invalid_signature"),
}


def run_read(client: Client, name: str) -> object:
    try:
        return READS[name][0](client)
    except RefusedError as error:
        return error.code
    except (UnavailableError, UnknownOutcomeError):
        return "unavailable"


@pytest.mark.parametrize("name", READS)
def test_accept_answer_of_more_members_than_can_be_faulty(
    create_client: ClientFactory, name: str
) -> None:
    client = create_client(*[answer_call] * 4, signers=[0, 1, 2, None])
    assert run_read(client, name) == READS[name][1]


@pytest.mark.parametrize("name", READS)
@pytest.mark.parametrize(
    "signers", [[0, 0, 0, 0], [0, 4, 5, 6], [0, None, None, None]], ids=["same", "other", "none"]
)
def test_accept_no_answer_of_forged_list(
    create_client: ClientFactory, name: str, signers: list[int | None]
) -> None:
    client = create_client(*[answer_call] * 4, signers=signers, timeout_s=1)
    assert run_read(client, name) == "unavailable"


@pytest.mark.parametrize("committee_period", [PERIOD, PERIOD - 100])
def test_ask_members_if_operator_lists_only_itself(
    create_client: ClientFactory, committee_period: int
) -> None:
    result = {"outcome": "committed", "height": 9, "timestamp_ms": 1}
    result |= {"first_receipt": None, "first_account": None}
    honest = report_history(EXPIRED_HISTORY | {"result": result})
    honest["/v1/accounts/1/proof"] = [(200, TEXTS["account"])]
    faulty = report_history(EXPIRED_HISTORY)
    client = create_client(faulty, *[honest] * 3, listed=[0], committee_period=committee_period)
    assert client.find_request(REQUEST).outcome == "committed"
    assert client.fetch_account_proof(1, period=PERIOD).leaf.id == 1


@pytest.mark.parametrize(
    ("signers", "expected"), [([0, 1, 2, None], "expired"), ([0, 1, 1, None], "unavailable")]
)
def test_require_quorum_of_old_committee(
    create_client: ClientFactory, signers: list[int | None], expected: str
) -> None:
    """In a halt a quorum still signs. Two former members do not prove that they are current."""
    options: dict[str, Any] = {"committee_period": PERIOD - 16, "signers": signers}
    timeout_s = 20 if expected == "expired" else 1
    client = create_client(*[answer_call] * 4, timeout_s=timeout_s, **options)
    assert run_read(client, "expiry") == expected


@pytest.mark.parametrize(
    ("receipt", "period", "expected"),
    [(1, PERIOD, RefusedError), (0, PERIOD, UnavailableError), (1, PERIOD - 1, UnavailableError)],
)
def test_refuse_only_receipt_beyond_proved_tree_in_halt(
    create_client: ClientFactory, receipt: int, period: int, expected: type[Exception]
) -> None:
    """Two members cannot confirm their committee. The tree of `PERIOD` has only receipt 0."""

    def deny_receipt(url: str, _: bytes) -> Reply:
        is_tree_read = url.startswith("/v1/receipts/0/proof") and "wait_ms" not in url
        return (200, TEXTS["single_leaf"]) if is_tree_read else build_refusal("not_found")

    operators = [deny_receipt] * 2 + [[NOT_READY]] * 2
    timeout_s = 20 if expected is RefusedError else 2
    options: dict[str, Any] = {"committee_period": PERIOD - 16, "signers": [0, 1, None, None]}
    with pytest.raises(expected):
        create_client(*operators, timeout_s=timeout_s, **options).fetch_proof(
            receipt, period=period
        )


@pytest.mark.parametrize(("responding_count", "expected"), [(3, "expired"), (2, "unavailable")])
def test_accept_smaller_committee_only_from_more_listed_operators_than_can_be_faulty(
    create_client: ClientFactory, responding_count: int, expected: str
) -> None:
    """With a slow clock, the proof of the 4 founders looks fresh. Of 7 members, 2 may be faulty."""
    operators = [report_history(EXPIRED_HISTORY)] * responding_count
    operators += [{COMMITTEE_PATH: [NOT_READY], HISTORY_PATH: [NOT_READY]}] * (7 - responding_count)
    timeout_s = 20 if expected == "expired" else 2
    client = create_client(*operators, members=range(4), timeout_s=timeout_s)
    assert run_read(client, "expiry") == expected


@pytest.mark.parametrize("name", ["feed", "expiry", "time", "refused read"])
def test_repeat_open_read_with_new_committee(create_client: ClientFactory, name: str) -> None:
    """Operators 1 to 3 have taken the keys 4 to 6 since the client proved the committee."""
    client = create_client(*[answer_call] * 4, signers=[0, 4, 5, 6], next_members=[0, 4, 5, 6])
    client._pool.fetch_committee(client._pool.compute_deadline_ms())
    assert run_read(client, name) == READS[name][1]


def test_count_no_removed_operator_toward_expiry(create_client: ClientFactory) -> None:
    operators = [{HISTORY_PATH: [NOT_READY]}] * 3 + [report_history(EXPIRED_HISTORY)] * 2
    assert run_read(create_client(*operators), "expiry") == "expired"
    client = create_client(*operators, members=range(4), timeout_s=2)
    assert run_read(client, "expiry") == "unavailable"


def test_date_no_request_by_time_of_forged_list(create_client: ClientFactory) -> None:
    client = create_client(*[report_time(NOW_MS + 3_600_000)] * 4, signers=[0] * 4)
    assert client.sign_operations(AccountKey(1, bytes(32)), []).expires_at_ms == NOW_MS + 20_000


def test_forget_no_known_period_for_time_of_forged_list(create_client: ClientFactory) -> None:
    routes = {"/v1/checkpoints/latest": [(200, TEXTS["checkpoint"])], **report_time(NOW_MS)}
    client = create_client(*[routes] * 4, signers=[0] * 4, timeout_s=1)
    client._reader.record_period(PERIOD + 100)
    with pytest.raises(UnavailableError):
        client.fetch_checkpoint()


@pytest.mark.parametrize("codes", [["not_found"], ["period_expired"] * 2])
def test_prove_account_without_committee(create_client: ClientFactory, codes: list[str]) -> None:
    scripts = [[build_refusal(code)] for code in codes]
    scripts += ([NOT_READY, (200, TEXTS["account"])] for _ in range(4 - len(codes)))
    routes = ({COMMITTEE_PATH: [None], "/v1/accounts/1/proof": script} for script in scripts)
    assert create_client(*routes).fetch_account_proof(1, period=PERIOD).leaf.id == 1


def test_bind_signature_to_call_status_body_and_registry() -> None:
    proof = json.loads(build_committee_proof({0: ""}))
    committee = verify_committee_proof(Verifier(VECTORS["group_key"]), proof)
    path, content = "/v1/a?answer_nonce=1", b'{"a":1}'
    signed = sign_answer(0, f"POST {path} J[]".encode(), 200, content)
    body, signature = split_signature(path, b"[]", 200, signed)
    assert (body, committee.find_member(signature)) == (content, committee.identity_keys[0].hex())
    assert replace(committee, registry_id=bytes(32)).find_member(signature) is None
    for changed in [
        split_signature(path.replace("=1", "=2"), b"[]", 200, signed),
        split_signature(path, b"[1]", 200, signed),
        split_signature(path, b"[]", 404, signed),
        split_signature(path, b"[]", 200, signed.replace(b'"a":1', b'"a":2')),
    ]:
        assert changed[1] is not None
        assert committee.find_member(changed[1]) is None


def test_verify_signed_answers_of_shared_vectors() -> None:
    committee = verify_committee_proof(Verifier(VECTORS["group_key"]), COMMITTEE_VECTORS["proof"])
    answers = [answer for answer in COMMITTEE_VECTORS["answers"] if not answer["is_binary"]]
    assert answers
    for answer in answers:
        payload = bytes.fromhex(answer["request_body"]) if answer["method"] == "POST" else None
        content = answer["signed_body"].encode()
        body, signature = split_signature(answer["target"], payload, answer["status"], content)
        assert body.decode() == answer["body"]
        assert committee.find_member(signature) == answer["identity_key"]


def test_refuse_committee_proof_with_changed_hex_string() -> None:
    verifier, text = Verifier(VECTORS["group_key"]), json.dumps(COMMITTEE_VECTORS["proof"])
    committee = verify_committee_proof(verifier, json.loads(text))
    assert committee.api_urls == tuple(f"https://operator-{index}.example" for index in range(4))
    for match in re.finditer(r'(?<=")[0-9a-f]{64}', text):
        index = match.start()
        changed = text[:index] + ("1" if text[index] == "0" else "0") + text[index + 1 :]
        with pytest.raises(VerifyError):
            verify_committee_proof(verifier, json.loads(changed))


def test_decode_same_members_from_compact_leaf_and_refuse_its_imitation() -> None:
    verifier = Verifier(VECTORS["group_key"])
    expected = verify_committee_proof(verifier, COMMITTEE_VECTORS["proof"])
    assert verify_committee_proof(verifier, COMMITTEE_VECTORS["compact_proof"]) == expected
    with pytest.raises(VerifyError, match="governance"):
        verify_committee_proof(verifier, COMMITTEE_VECTORS["imitated_proof"])
