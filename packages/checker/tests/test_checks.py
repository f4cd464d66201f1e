"""Each check fails on a record with one defect, and accepts what the promises allow."""

import json
import lzma
from dataclasses import replace
from pathlib import Path

import pytest

from record_builder import (
    INITIAL_STATE,
    OTHER_HASH,
    REGISTRY_ID,
    TRANSFER,
    TRANSFERRED_STATE,
    create_block_proof,
    create_checkpoint,
    create_proof,
    create_record,
    create_status,
    create_submission,
    create_timeout,
)
from vidalia_checker.__main__ import run_command
from vidalia_checker.checks import CHECKS
from vidalia_checker.evidence import Assumptions
from vidalia_checker.ledger import Operation, ReceiptState, corrupt_signature, sign_write
from vidalia_checker.record import Exchange, Record, write_entry
from vidalia_checker.report import check_record

COMPETING_TRANSFER = replace(TRANSFER, to=3)
PLEDGE = replace(TRANSFER, operation=Operation.PLEDGE, version=1, signer=2, to=4)
PLEDGED_PROOF = create_proof(3, ReceiptState(2, 4, 2))
SUBMISSION = create_submission(TRANSFER, 25)
REJECTION = create_submission(COMPETING_TRANSFER, 30, "not_holder")
PROOF = create_proof(1, TRANSFERRED_STATE)
CHECKPOINT = create_checkpoint(1, PROOF.response["checkpoint"]["root"])
ALTERED_PROOF = replace(
    PROOF, response=PROOF.response | {"receipt": PLEDGED_PROOF.response["receipt"]}
)
LATE_PROOF = create_proof(1, TRANSFERRED_STATE, lag_ms=3001)
CORRUPT_PARAMETERS = {"request": corrupt_signature(sign_write(TRANSFER, REGISTRY_ID)).hex()}
STATUS_WITHOUT_STATE = replace(
    create_status(0), response={"height": 0, "state_root": None, "signing": False}
)
GENESIS_STATUS = create_status(0, OTHER_HASH, signing=False)
BLOCK_PROOF = create_block_proof(30, TRANSFERRED_STATE, 2990)

# By defect: the names of all checks that must fail, and the overrides of `create_record`.
DEFECTS: dict[str, tuple[str, dict[str, Exchange | None]]] = {
    "acknowledgment of another request": (
        "acknowledgment_validity",
        {"extra": replace(SUBMISSION, response=REJECTION.response)},
    ),
    "block proof of another nonce": (
        "proof_validity",
        {"extra": replace(BLOCK_PROOF, parameters={"receipts": [0], "nonce": OTHER_HASH})},
    ),
    "block proof below its minimum height": (
        "proof_validity",
        {"extra": replace(BLOCK_PROOF, parameters={"receipts": [0], "min_height": 31})},
    ),
    "nonce in a block before an acknowledged one": (
        "nonce_freshness",
        {"extra": create_block_proof(22, INITIAL_STATE, 2600)},
    ),
    "block proof without an earlier commit": (
        "proof_model",
        {"extra": create_block_proof(30, INITIAL_STATE, 2990)},
    ),
    "duplicate executed": (
        "unique_outcome",
        {"extra": create_submission(TRANSFER, 30, "not_holder")},
    ),
    "position reused": (
        "unique_outcome",
        {
            "first": REJECTION,
            "second": create_submission(replace(TRANSFER, to=5), 30, "not_holder"),
        },
    ),
    "expired request executed": (
        "request_validity",
        {"transfer": create_submission(replace(TRANSFER, expires_at_ms=2500), 25)},
    ),
    "lifetime exceeded": (
        "request_validity",
        {"transfer": create_submission(replace(TRANSFER, expires_at_ms=62_501), 25)},
    ),
    "invalid signature executed": (
        "request_validity",
        {"transfer": replace(SUBMISSION, parameters=CORRUPT_PARAMETERS)},
    ),
    "reordered": (
        "real_time_order",
        {"transfer": replace(SUBMISSION, sent_ms=3500), "extra": REJECTION},
    ),
    "both writes of a race committed": (
        "write_model",
        {"extra": create_submission(COMPETING_TRANSFER, 30)},
    ),
    "false rejection": ("write_model", {"extra": create_submission(PLEDGE, 30, "pledged")}),
    "commit lost": ("durability proof_model", {"final_proof": create_proof(3, INITIAL_STATE)}),
    "no final proof": ("durability operator_recovery", {"final_proof": None}),
    "operators disagree": (
        "equal_roots",
        {"extra": replace(create_status(80, OTHER_HASH), operator=1)},
    ),
    "status contradicts block": ("equal_roots", {"extra": create_status(25, OTHER_HASH)}),
    "status contradicts parent root": ("equal_roots", {"extra": create_status(24, OTHER_HASH)}),
    "status contradicts proof": ("equal_roots", {"extra": create_status(39, OTHER_HASH)}),
    "malformed root": ("equal_roots", {"extra": create_status(81, "00")}),
    "zero root contradicts genesis root": (
        "equal_roots",
        {"first": GENESIS_STATUS, "second": create_status(0, "00" * 32, signing=False)},
    ),
    "null root above height 0": (
        "equal_roots",
        {
            "extra": replace(
                STATUS_WITHOUT_STATE, response=STATUS_WITHOUT_STATE.response | {"height": 1}
            )
        },
    ),
    "null root while signing": (
        "equal_roots",
        {
            "extra": replace(
                STATUS_WITHOUT_STATE, response=STATUS_WITHOUT_STATE.response | {"signing": True}
            )
        },
    ),
    "null root in a block": (
        "equal_roots",
        {"extra": replace(STATUS_WITHOUT_STATE, route="block", parameters={"height": 0})},
    ),
    "missing root": (
        "equal_roots",
        {"extra": replace(STATUS_WITHOUT_STATE, response={"height": 0, "signing": False})},
    ),
    "two signed roots": (
        "unique_period_root",
        {"first": create_checkpoint(4, OTHER_HASH), "second": create_checkpoint(4, "dd" * 32)},
    ),
    "altered checkpoint": (
        "checkpoint_validity",
        {"extra": replace(CHECKPOINT, response=CHECKPOINT.response | {"root": OTHER_HASH})},
    ),
    "checkpoint of another period": (
        "checkpoint_validity",
        {"extra": replace(CHECKPOINT, parameters={"period": 2})},
    ),
    "altered proof": ("proof_validity", {"extra": ALTERED_PROOF}),
    "proof of another receipt": (
        "proof_validity",
        {"extra": replace(PROOF, parameters={"receipt": 1})},
    ),
    "proof below min_period": (
        "proof_validity",
        {"extra": replace(PROOF, parameters={"receipt": 0, "min_period": 2})},
    ),
    "period omits a block": (
        "period_content",
        {"first_proof": create_proof(1, INITIAL_STATE, height=22)},
    ),
    "period includes a later block": (
        "period_content",
        {"first_proof": create_proof(1, TRANSFERRED_STATE, height=40)},
    ),
    "period root of no block": (
        "period_content",
        {
            "first_proof": create_checkpoint(1, OTHER_HASH),
            "last_block": create_submission(COMPETING_TRANSFER, 39, "not_holder"),
            "next_block": create_submission(replace(TRANSFER, to=5), 40, "not_holder"),
        },
    ),
    "state without a request": ("proof_model", {"final_proof": PLEDGED_PROOF}),
    "unknown write applied after expiry": (
        "proof_model write_progress",
        {
            "extra": create_timeout(replace(PLEDGE, expires_at_ms=5900), 3000),
            "final_proof": PLEDGED_PROOF,
        },
    ),
    "unknown write applied before submission": (
        "proof_model write_progress",
        {"extra": create_timeout(PLEDGE, 8500), "final_proof": PLEDGED_PROOF},
    ),
    "quantity changed": (
        "immutable_fields",
        {"final_proof": create_proof(3, TRANSFERRED_STATE, quantity=6)},
    ),
    "late checkpoint": ("checkpoint_lag", {"first_proof": LATE_PROOF}),
    "unsigned period": ("checkpoint_lag checkpoint_backfill", {"first_proof": None}),
    "timestamp repeated": (
        "block_timestamps",
        {"extra": create_submission(COMPETING_TRANSFER, 30, "not_holder", timestamp_ms=2500)},
    ),
    "no acknowledgment": ("write_progress", {"extra": create_timeout(PLEDGE, 3000)}),
    "valid signature refused": (
        "refusal_reason",
        {
            "extra": replace(
                SUBMISSION, http_status=400, response={"error": {"code": "invalid_signature"}}
            )
        },
    ),
    "operator does not sign": (
        "operator_recovery",
        {"final_status": create_status(80, signing=False)},
    ),
    "no initial proof": ("coverage", {"initial_proof": None}),
    "no commit": ("coverage", {"transfer": None, "initial_proof": None}),
}


def list_failed_checks(record: Record, assumptions: Assumptions | None = None) -> set[str]:
    return set(check_record(record, assumptions or Assumptions())["violations"])


def write_record(record: Record, path: Path) -> str:
    with lzma.open(path, "wt") as output:
        write_entry(output, record.header)
        for exchange in record.exchanges:
            write_entry(output, exchange)
        write_entry(output, record.trailer)
    return str(path)


def test_accept_valid_record() -> None:
    assert not list_failed_checks(create_record(duplicate=SUBMISSION, rejection=REJECTION))


@pytest.mark.parametrize("defect", DEFECTS)
def test_detect_defect(defect: str) -> None:
    expected_checks, overrides = DEFECTS[defect]
    assert list_failed_checks(create_record(**overrides)) == set(expected_checks.split())


def test_accept_block_proofs_before_and_after_a_write() -> None:
    earlier = create_block_proof(22, INITIAL_STATE, 2190)
    assert not list_failed_checks(create_record(earlier=earlier, later=BLOCK_PROOF))


def test_cover_every_check_with_a_defect() -> None:
    covered_names = {f"check_{name}" for names, _ in DEFECTS.values() for name in names.split()}
    assert covered_names == {check.__name__ for checks in CHECKS.values() for check in checks}


def test_accept_unknown_write_unless_applied_or_reverted() -> None:
    assumptions = Assumptions(exempt_intervals_ms=((3000, 3500),))
    timeout = create_timeout(PLEDGE, 3000)
    assert not list_failed_checks(create_record(extra=timeout), assumptions)
    applied = create_record(extra=timeout, final_proof=PLEDGED_PROOF)
    assert list_failed_checks(applied, assumptions) == {"write_progress"}
    acknowledged = create_record(
        extra=timeout, retry=create_submission(PLEDGE, 70), final_proof=PLEDGED_PROOF
    )
    assert not list_failed_checks(acknowledged, assumptions)
    reverted = create_record(extra=timeout, second_proof=create_proof(2, ReceiptState(2, 4, 2)))
    assert list_failed_checks(reverted, assumptions) == {"proof_model", "write_progress"}


def test_require_checkpoint_after_long_outage_only_for_period_with_block() -> None:
    assumptions = Assumptions(exempt_intervals_ms=((3000, 400_000),))
    late_proofs: dict[str, Exchange | None] = {
        "first_proof": None,
        "second_proof": create_proof(2, TRANSFERRED_STATE, lag_ms=400_000),
        "final_proof": create_proof(3, TRANSFERRED_STATE, lag_ms=400_000),
    }
    for height, is_required in [(25, True), (45, False)]:
        record = create_record(transfer=create_submission(TRANSFER, height), **late_proofs)
        assert ("checkpoint_backfill" in list_failed_checks(record, assumptions)) == is_required


@pytest.mark.parametrize(
    ("interval_ms", "expected_checks"),
    [
        ((3000, 4000), set()),
        ((3000, 3999), {"checkpoint_lag"}),
        ((7001, 7500), {"checkpoint_lag"}),
        ((0, 9000), {"coverage"}),
    ],
)
def test_exempt_only_overlapping_periods(
    interval_ms: tuple[int, int], expected_checks: set[str]
) -> None:
    record = create_record(first_proof=LATE_PROOF)
    assert list_failed_checks(record, Assumptions((interval_ms,))) == expected_checks


def test_check_only_signed_responses_of_lying_operator() -> None:
    assumptions = Assumptions(lying_operators=frozenset({0}))
    record = create_record(proof=ALTERED_PROOF, status=create_status(25, OTHER_HASH))
    assert not list_failed_checks(record, assumptions)
    record = create_record(extra=create_checkpoint(1, OTHER_HASH))
    assert list_failed_checks(record, assumptions) == {"unique_period_root"}


def test_return_exit_status(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    path = tmp_path / "record.jsonl.xz"
    assert run_command(["check", write_record(create_record(first_proof=LATE_PROOF), path)]) == 1
    assert list(json.loads(capsys.readouterr().out)["violations"]) == ["checkpoint_lag"]
    assert run_command(["check", str(path), "--exempt", "3:4.5"]) == 0
    path.write_bytes(path.read_bytes()[:-40])
    assert run_command(["check", str(path)]) == 2
    assert "is not a complete record" in capsys.readouterr().err


def test_accepts_null_root_before_state_is_loaded() -> None:
    record = create_record(loading=STATUS_WITHOUT_STATE, replaying=GENESIS_STATUS)
    assert list_failed_checks(record) == set()
