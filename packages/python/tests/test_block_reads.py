import json
import re
from dataclasses import replace
from hashlib import sha256
from typing import Any

import pytest

from mock_committee import sign_message
from mock_operators import (
    NOT_READY,
    NOW_MS,
    REQUEST,
    Behavior,
    ClientFactory,
    Reply,
    Responder,
    build_refusal,
    provide_client_factory,  # noqa: F401
)
from vectors import HISTORY_VECTORS, TEXTS
from vidalia import (
    Acknowledgment,
    BlockProof,
    MissingProofError,
    RefusedError,
    UnavailableError,
    VerifiedBlockProof,
    VerifyError,
    format_json,
)
from vidalia.codec import encode_struct, parse_struct
from vidalia.formats import BlockDigest, RequestResult, Site, StateSummary

PLEDGED, SITE = json.loads(TEXTS["pledged"]), json.loads(TEXTS["site"])
PAGE = {
    "receipts": [PLEDGED["receipt"]],
    "receipt_nodes": PLEDGED["receipt_path"],
    "terms": [PLEDGED["terms"]],
    "terms_nodes": PLEDGED["terms_path"],
    "sites": [SITE["leaf"]],
    "site_nodes": ["00" * 32],
}
HEIGHT, DAY_MS, ZERO_HASH = 50, 86_400_000, "00" * 32


def build_block_proof(
    nonce: str | None = None,
    timestamp_ms: int = NOW_MS,
    height: int = HEIGHT,
    has_page: bool = True,
) -> str:
    site_hash = sha256(b"\0" + encode_struct(parse_struct(Site, SITE["leaf"], "site"))).digest()
    sites = {"root": sha256(b"\1" + bytes(32) + site_hash).hexdigest(), "size": 2}
    state = PLEDGED["state"] | {"sites": sites, "height": height, "timestamp_ms": timestamp_ms}
    body = f"0101ffff{'00' * 12}010000000a{nonce or ZERO_HASH}"
    preimage = b"vidalia/req/v1" + bytes.fromhex(state["registry_id"] + ZERO_HASH + body)
    result = {
        "request_id": sha256(preimage).hexdigest(),
        "outcome": "invalid_operation",
        **dict.fromkeys(["expires_at_ms", "operation_index", "first_receipt", "first_account"], 0),
    }

    def hash_struct(prefix: bytes, struct_type: type, value: object) -> str:
        return sha256(prefix + encode_struct(parse_struct(struct_type, value, ""))).hexdigest()

    record = {
        "height": height,
        "timestamp_ms": timestamp_ms,
        **dict.fromkeys(["block_hash", "parent_state_root"], ZERO_HASH),
        "results": {"root": hash_struct(b"\0", RequestResult, result), "size": 1},
    }
    state_root = hash_struct(b"vidalia/state/v1", StateSummary, state)
    block = {"registry_id": state["registry_id"], "record": record, "state_root": state_root}
    message = b"vidalia/block/v1" + encode_struct(parse_struct(BlockDigest, block, "block"))
    nonce_proof = {"siblings": [], "key": ZERO_HASH, "result": result, "index": 0, "path": []}
    proof = {
        "format_version": 1,
        "block": block,
        "signature": sign_message(b"VIDALIA_ACK_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_", message),
        "state": state,
        "pages": [PAGE] if has_page else [],
        "nonce_proof": nonce and nonce_proof,
    }
    return json.dumps(proof)


def serve_blocks(by_height: Reply = None, has_page: bool = True) -> Responder:
    """Answers a nonce, and gives `by_height` to any other call."""

    def answer_call(url: str, _: bytes) -> Reply:
        match = re.search(r"\?nonce=(\w+)", url)
        return (200, build_block_proof(match[1], has_page=has_page)) if match else by_height

    return answer_call


@pytest.mark.parametrize("clock_error_ms", [-365 * DAY_MS, 0, 365 * DAY_MS])
def test_check_collateral_by_new_nonce_with_any_clock(
    create_client: ClientFactory, clock_error_ms: int
) -> None:
    client = create_client(*4 * [serve_blocks()], clock_error_ms=clock_error_ms)
    [first], [second] = (client.check_block_collateral([2, 2], 7) for _ in range(2))
    assert first.nonce != second.nonce
    with pytest.raises(VerifyError, match="expected pledgee 8"):
        client.check_block_collateral([2], 8)
    with pytest.raises(VerifyError, match="at least one receipt"):
        client.check_block_collateral([], 7)
    with pytest.raises(VerifyError, match="expected holder 7"):
        client.check_block_receipt(2, holder=7)
    with pytest.raises(VerifyError, match="receipt 9 does not exist"):
        client.fetch_block_proof([2, 9])


FAULTY_ANSWERS: dict[str, Behavior] = {
    "dropped nonce": [(200, build_block_proof())],
    "another nonce": [(200, build_block_proof("6e" * 32))],
    "omitted receipt": serve_blocks(has_page=False),
    "checkpoint proof": [(200, HISTORY_VECTORS["documents"]["split_collateral"]["text"])],
    "pending read": [(200, "null")],
    "false refusal": [build_refusal("not_found")],
}


@pytest.mark.parametrize("name", FAULTY_ANSWERS)
def test_never_accept_faulty_answer_for_nonce(create_client: ClientFactory, name: str) -> None:
    with pytest.raises(UnavailableError):
        create_client(*4 * [FAULTY_ANSWERS[name]], timeout_s=0.3).fetch_block_proof([2])
    client = create_client(*3 * [FAULTY_ANSWERS[name]], serve_blocks())
    verified = client.check_block_receipt(2, holder=42, pledgee=7)
    text = format_json(verified.proof)
    client.verifier.verify_block_receipt(text, receipt=2, pledgee=7, nonce=verified.nonce)


@pytest.mark.parametrize(
    ("by_height", "clock_error_ms", "has_nonce"),
    [
        ((200, build_block_proof()), 2_000, False),
        ((200, build_block_proof()), 2_001, True),
        ((200, build_block_proof()), -501, True),
        (build_refusal("not_signed"), 0, True),
    ],
    ids=["recent", "stale", "future", "unsigned"],
)
def test_use_nonce_only_if_no_block_is_recent(
    create_client: ClientFactory, by_height: Reply, clock_error_ms: int, has_nonce: bool
) -> None:
    client = create_client(*4 * [serve_blocks(by_height)], clock_error_ms=clock_error_ms)
    assert (client.fetch_block_proof([2], min_height=HEIGHT).nonce is not None) == has_nonce


@pytest.mark.parametrize(
    "reply",
    [
        (200, build_block_proof(height=HEIGHT - 1)),
        (200, build_block_proof(timestamp_ms=NOW_MS - 1)),
        build_refusal("not_signed"),
    ],
    ids=["lower", "lost", "unsigned"],
)
def test_accept_no_block_before_known_one(create_client: ClientFactory, reply: Reply) -> None:
    known = parse_struct(BlockProof, build_block_proof(), "proof")
    client = create_client(*3 * [[reply]], [NOT_READY, (200, build_block_proof())])
    assert client.fetch_block_proof([2], after=known) == VerifiedBlockProof(known, None)


def test_refuse_options_that_would_weaken_block_read(create_client: ClientFactory) -> None:
    client = create_client(serve_blocks(build_refusal("not_signed")))
    options: dict[str, Any] = {"height": HEIGHT}
    with pytest.raises(TypeError, match="height"):
        client.fetch_block_proof([2], **options)
    with pytest.raises(VerifyError, match="nonce"):
        client.fetch_block_proof([2], nonce=b"")
    with pytest.raises(RefusedError, match="too_large"):
        client.fetch_block_proof(range(257))
    with pytest.raises(RefusedError, match="not_signed"):
        client.fetch_block_proof([2], min_height=HEIGHT + 1)


def test_report_commit_whatever_becomes_of_its_proof(create_client: ClientFactory) -> None:
    acknowledgment = parse_struct(Acknowledgment, TEXTS["committed"], "acknowledgment")
    record, refusal = acknowledgment.block.record, build_refusal("not_found")
    valid = build_block_proof(None, record.timestamp_ms, record.height)
    early = build_block_proof(None, record.timestamp_ms - 1, record.height)

    def submit_request(proof: str, read: Reply) -> BlockProof:
        results = f'[{{"status":"acknowledged","acknowledgment":{TEXTS["committed"]}}}]'
        write = (200, f'{{"results":{results},"proof":{proof}}}')
        routes = {"/v1/requests/block-proof": [write], "/v1/proofs/block": [read]}
        client = create_client(routes, timeout_s=1, clock_error_ms=record.timestamp_ms - NOW_MS)
        request = replace(REQUEST, id=acknowledgment.result.request_id)
        return client.submit_with_proof(request, [2]).proof

    for proof, read in [(valid, refusal), ("null", (200, valid)), (early, (200, valid))]:
        assert submit_request(proof, read) == parse_struct(BlockProof, valid, "proof")
    with pytest.raises(MissingProofError) as error:
        submit_request(early, refusal)
    assert error.value.acknowledgment == acknowledgment
