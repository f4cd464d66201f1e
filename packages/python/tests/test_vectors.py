import json
import random
from dataclasses import replace
from typing import Any

import pytest

import vidalia
from vectors import BLOCK_VECTORS, FEED_CASES, HISTORY_VECTORS, TEXTS, VECTORS
from vidalia import AccountKey, Verifier, VerifyError, format_json
from vidalia.codec import parse_struct
from vidalia.feed import parse_change_page

VERIFIER = Verifier(VECTORS["group_key"], get_time_ms=lambda: VECTORS["now_ms"])


DOCUMENTS = VECTORS["documents"] | HISTORY_VECTORS["documents"] | BLOCK_VECTORS["documents"]


def select_block_freshness(merged: dict[str, Any]) -> dict[str, Any]:
    if "nonce" in merged:
        return {"nonce": bytes.fromhex(merged["nonce"])}
    if "height" in merged:
        return {"height": merged["height"]}
    if "min_timestamp_ms" not in merged:
        return {"min_height": merged["min_height"]}
    known = parse_struct(vidalia.BlockProof, merged["text"], "proof")
    record = replace(
        known.block.record, height=merged["min_height"], timestamp_ms=merged["min_timestamp_ms"]
    )
    return {"after": replace(known, block=replace(known.block, record=record))}


def run_case(case: dict[str, Any]) -> None:
    merged = VECTORS | DOCUMENTS[case["document"]] | case
    offset, removed_length, inserted = case.get("edit", [0, 0, ""])
    text = merged["text"][:offset] + inserted + merged["text"][offset + removed_length :]
    verifier = Verifier(merged["group_key"], get_time_ms=lambda: merged["now_ms"])
    names = merged.keys() & {"receipt", "holder", "pledgee", "period", "receipts", "at_ms"}
    arguments = {name: merged[name] for name in names}
    if "request_id" in merged:
        arguments["request_id"] = bytes.fromhex(merged["request_id"])
    if "id" in merged:
        arguments["site" if merged["kind"] == "site_proof" else "account"] = merged["id"]
    kind = "collateral" if {"receipts", "pledgee"} <= names else merged["kind"]
    if merged["kind"] == "block_proof":
        kind = "block_collateral" if "pledgee" in names else kind
        arguments |= select_block_freshness(merged)
    if kind == "receipt_proof":
        arguments.pop("receipts", None)
    verified = getattr(verifier, f"verify_{kind}")(text, **arguments)
    assert json.loads(format_json(getattr(verified, "proof", verified))) == json.loads(
        text.encode()
    )


@pytest.mark.parametrize(
    "case",
    VECTORS["cases"] + HISTORY_VECTORS["cases"] + BLOCK_VECTORS["cases"],
    ids=lambda case: f"{case['document']}: {case['name']}",
)
def test_return_expected_result(case: dict[str, Any]) -> None:
    result = "valid"
    try:
        run_case(case)
    except VerifyError as error:
        result = "invalid" if case["result"] == "invalid" else error.code
    assert result == case["result"]


@pytest.mark.parametrize("case", FEED_CASES, ids=lambda case: case["name"])
def test_track_and_reconcile_feed(case: dict[str, Any]) -> None:
    document = HISTORY_VECTORS["documents"][case["document"]]
    portfolio = VERIFIER.verify_portfolio_proof(document["text"], document["id"])
    tracker = vidalia.AccountTracker.from_portfolio(portfolio)
    assert {
        "applied_count": len(tracker.apply_page(parse_change_page(case["page"]))),
        "cursor": tracker.cursor,
        "released_by": tracker.list_pledgees(),
        "receipts": [
            [receipt_id, receipt.holder, receipt.pledgee, receipt.version, receipt.quantity]
            for receipt_id, receipt in sorted(tracker.receipts.items())
        ],
        "mismatches": tracker.reconcile_portfolio(portfolio),
    } == case["expected"]


@pytest.mark.parametrize("vector", VECTORS["requests"])
def test_sign_same_bytes_as_rust(vector: dict[str, Any]) -> None:
    body = vector["body"]
    operations = [
        parse_struct(getattr(vidalia, name.title().replace("_", "")), fields, name)
        for operation in body["operations"]
        for name, fields in operation.items()
    ]
    request = AccountKey.parse_file(vector["key_file"]).sign_request(
        bytes.fromhex(vector["registry_id"]),
        operations,
        expires_at_ms=body["expires_at_ms"],
        nonce=body["nonce"],
    )
    assert (request.id.hex(), request.encoding.hex()) == (vector["id"], vector["encoding"])


def test_format_proof_as_its_document() -> None:
    proof = VERIFIER.verify_receipt_proof(TEXTS["large_integers"], receipt=2)
    assert json.loads(format_json(proof)) == json.loads(TEXTS["large_integers"])


def test_use_system_clock_by_default() -> None:
    with pytest.raises(VerifyError, match=r"period 900000000 end(ed|s in)"):
        Verifier(VECTORS["group_key"]).verify_receipt_proof(TEXTS["pledged"], receipt=2)


def test_refuse_operation_with_field_out_of_range() -> None:
    key = AccountKey(1, bytes(32))
    operations: list[vidalia.Operation] = [
        vidalia.OpenAccount(bytes(31), None),
        vidalia.Transfer(vidalia.VersionedReceipt(1, 0), 2**32),
    ]
    for operation in operations:
        with pytest.raises(VerifyError):
            key.sign_request(bytes(32), [operation], expires_at_ms=0, nonce=0)


@pytest.mark.parametrize(
    "document",
    [
        TEXTS["pledged"] + " " * 256 * 1024,
        "[" * 100_000,
        "9" * 10_000,
        "\ud800",
        TEXTS["pledged"].encode("utf-16"),
    ],
    ids=["oversized", "nested", "long integer", "lone surrogate", "UTF-16"],
)
def test_refuse_hostile_document(document: str | bytes) -> None:
    with pytest.raises(VerifyError, match="malformed JSON"):
        VERIFIER.verify_receipt_proof(document, receipt=2)


def test_refuse_each_seeded_byte_mutation() -> None:
    generator = random.Random(1)
    for _ in range(3_000):
        mutated = bytearray(TEXTS["pledged"].encode())
        mutated[generator.randrange(len(mutated))] ^= generator.randrange(1, 128)
        with pytest.raises(VerifyError):
            VERIFIER.verify_receipt_proof(bytes(mutated), receipt=2)


def test_refuse_time_of_title_that_is_no_integer() -> None:
    text = HISTORY_VECTORS["documents"]["generated_title"]["text"]
    with pytest.raises(VerifyError, match="at_ms"):
        VERIFIER.verify_title_proof(text, receipt=0, at_ms=False)


@pytest.mark.parametrize(
    "freshness", [{}, {"nonce": "6e" * 32}, {"nonce": b"n" * 32, "height": 7}, {"after": 7}]
)
def test_verify_no_block_proof_without_exactly_one_rule(freshness: dict[str, Any]) -> None:
    document = DOCUMENTS["by_nonce"]
    with pytest.raises(VerifyError) as error:
        VERIFIER.verify_block_proof(document["text"], document["receipts"], **freshness)
    assert error.value.code == "malformed"
