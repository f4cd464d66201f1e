"""Verification of Vidalia checkpoints, proofs and acknowledgments, and a client with failover."""

from vidalia.client import Client, SubmitResult
from vidalia.conventions import (
    format_account_id,
    format_quantity,
    get_commodity_name,
    parse_account_id,
)
from vidalia.errors import (
    RefusedError,
    UnavailableError,
    VerifyError,
    VerifyErrorCode,
    VidaliaError,
)
from vidalia.expectation import MAX_CHECKPOINT_AGE_MS, get_age_ms, get_period, get_unix_ms
from vidalia.formats import (
    AccountProof,
    Acknowledgment,
    Checkpoint,
    Receipt,
    ReceiptProof,
    SiteProof,
    Terms,
)
from vidalia.history import PastResult, RequestLookup
from vidalia.json_text import format_json
from vidalia.operations import (
    Cancel,
    Enforce,
    Issue,
    OpenAccount,
    Operation,
    Pledge,
    Release,
    RotateKey,
    Split,
    Transfer,
    VersionedReceipt,
)
from vidalia.signing import (
    AccountKey,
    AccountSigner,
    RejectedError,
    SignedRequest,
    UnknownOutcomeError,
)
from vidalia.verifier import Verifier

__all__ = [
    "MAX_CHECKPOINT_AGE_MS",
    "AccountKey",
    "AccountProof",
    "AccountSigner",
    "Acknowledgment",
    "Cancel",
    "Checkpoint",
    "Client",
    "Enforce",
    "Issue",
    "OpenAccount",
    "Operation",
    "PastResult",
    "Pledge",
    "Receipt",
    "ReceiptProof",
    "RefusedError",
    "RejectedError",
    "Release",
    "RequestLookup",
    "RotateKey",
    "SignedRequest",
    "SiteProof",
    "Split",
    "SubmitResult",
    "Terms",
    "Transfer",
    "UnavailableError",
    "UnknownOutcomeError",
    "Verifier",
    "VerifyError",
    "VerifyErrorCode",
    "VersionedReceipt",
    "VidaliaError",
    "format_account_id",
    "format_json",
    "format_quantity",
    "get_age_ms",
    "get_commodity_name",
    "get_period",
    "get_unix_ms",
    "parse_account_id",
]
