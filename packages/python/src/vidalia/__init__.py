"""Verification of Vidalia checkpoints, proofs and acknowledgments, and a client with failover."""

from vidalia.block_proof import MAX_BLOCK_AGE_MS, BlockProof
from vidalia.block_reader import MissingProofError, ProvedWrite, VerifiedBlockProof
from vidalia.changes import Change, list_changes
from vidalia.client import Client, SubmitResult
from vidalia.conventions import (
    format_account_id,
    format_quantity,
    get_commodity_name,
    parse_account_id,
)
from vidalia.deals import (
    LEDGER_ACCOUNT,
    DealFile,
    build_consent,
    build_delegate_addition,
    build_delegate_removal,
    build_reference,
    check_unencumbered,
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
from vidalia.history_formats import (
    BatchProof,
    ExecutedRequest,
    PortfolioProof,
    ProofPage,
    RequestProof,
    TitleProof,
)
from vidalia.json_text import Variant, format_json
from vidalia.operations import (
    Cancel,
    Enforce,
    Extension,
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
from vidalia.portfolio import Holding, list_collateral, list_holdings
from vidalia.signing import (
    AccountKey,
    AccountSigner,
    RejectedError,
    SignedRequest,
    UnknownOutcomeError,
)
from vidalia.system_table import Authority, Consent, DealRecord, Delegate, SystemProof
from vidalia.title import Title
from vidalia.tracker import (
    AccountTracker,
    AccountUpdate,
    ChangePage,
    Reconciliation,
    SiteChange,
    get_feed_cursor,
)
from vidalia.verifier import Verifier

__all__ = [
    "LEDGER_ACCOUNT",
    "MAX_BLOCK_AGE_MS",
    "MAX_CHECKPOINT_AGE_MS",
    "AccountKey",
    "AccountProof",
    "AccountSigner",
    "AccountTracker",
    "AccountUpdate",
    "Acknowledgment",
    "Authority",
    "BatchProof",
    "BlockProof",
    "Cancel",
    "Change",
    "ChangePage",
    "Checkpoint",
    "Client",
    "Consent",
    "DealFile",
    "DealRecord",
    "Delegate",
    "Enforce",
    "ExecutedRequest",
    "Extension",
    "Holding",
    "Issue",
    "MissingProofError",
    "OpenAccount",
    "Operation",
    "PastResult",
    "Pledge",
    "PortfolioProof",
    "ProofPage",
    "ProvedWrite",
    "Receipt",
    "ReceiptProof",
    "Reconciliation",
    "RefusedError",
    "RejectedError",
    "Release",
    "RequestLookup",
    "RequestProof",
    "RotateKey",
    "SignedRequest",
    "SiteChange",
    "SiteProof",
    "Split",
    "SubmitResult",
    "SystemProof",
    "Terms",
    "Title",
    "TitleProof",
    "Transfer",
    "UnavailableError",
    "UnknownOutcomeError",
    "Variant",
    "VerifiedBlockProof",
    "Verifier",
    "VerifyError",
    "VerifyErrorCode",
    "VersionedReceipt",
    "VidaliaError",
    "build_consent",
    "build_delegate_addition",
    "build_delegate_removal",
    "build_reference",
    "check_unencumbered",
    "format_account_id",
    "format_json",
    "format_quantity",
    "get_age_ms",
    "get_commodity_name",
    "get_feed_cursor",
    "get_period",
    "get_unix_ms",
    "list_changes",
    "list_collateral",
    "list_holdings",
    "parse_account_id",
]
