"""Offline verification, as specified in `docs/protocol/verification.md`."""

from collections.abc import Callable, Mapping
from hashlib import sha256
from typing import cast

from vidalia.codec import (
    HASH_CODEC,
    U32_CODEC,
    U64_CODEC,
    JsonInput,
    ListCodec,
    encode_struct,
    parse_struct,
)
from vidalia.errors import VerifyError, check_equal
from vidalia.expectation import OMITTED, Expectation, Omitted, check_period, get_unix_ms
from vidalia.formats import (
    FORMAT_VERSION,
    AccountProof,
    Acknowledgment,
    Checkpoint,
    MerklePath,
    ReceiptProof,
    RequestResult,
    SignedState,
    SiteProof,
    TreeHead,
)
from vidalia.group_key import GroupKey
from vidalia.merkle import verify_inclusion

_PATH_CODEC = ListCodec(HASH_CODEC)
_CHECKPOINT_DST = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
_ACKNOWLEDGMENT_DST = b"VIDALIA_ACK_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"


def _check_format_version(actual: int) -> None:
    check_equal("format_version", "format_version", FORMAT_VERSION, actual)


def _check_state(proof: SignedState) -> None:
    _check_format_version(proof.format_version)
    _check_format_version(proof.state.format_version)
    state_root = sha256(b"vidalia/state/v1" + encode_struct(proof.state)).digest()
    check_equal("state_root", "state root", proof.checkpoint.root, state_root)


def _check_path(tree_name: str, leaf: object, index: int, tree: TreeHead, path: MerklePath) -> None:
    if not verify_inclusion(encode_struct(leaf), index, tree, path):
        message = f"the Merkle path does not prove leaf {index} of the {tree_name} tree"
        raise VerifyError("invalid_path", message)


def _check_result(acknowledgment: Acknowledgment, request_id: bytes) -> None:
    result, tree = acknowledgment.result, acknowledgment.block.record.results
    check_equal("wrong_request", "request", request_id, result.request_id)
    _check_path("results", result, acknowledgment.index, tree, acknowledgment.path)


def verify_in_same_block(
    document: Mapping[str, object], request_id: bytes, verified: Acknowledgment
) -> Acknowledgment:
    """Like `Verifier.verify_acknowledgment`, with the block and the signature of `verified`."""
    acknowledgment = Acknowledgment(
        FORMAT_VERSION,
        parse_struct(RequestResult, document.get("result"), "result"),
        U64_CODEC.parse_value(document.get("index"), "index"),
        cast(MerklePath, _PATH_CODEC.parse_value(document.get("path"), "path")),
        verified.block,
        verified.signature,
    )
    _check_result(acknowledgment, request_id)
    return acknowledgment


class Verifier:
    """Each method returns the verified content of its document, or raises a `VerifyError`."""

    def __init__(self, group_key: str, *, get_time_ms: Callable[[], int] = get_unix_ms) -> None:
        """`group_key` is the registry's key in hex, from a source that the caller trusts."""
        self._group_key = GroupKey(group_key)
        self.get_time_ms = get_time_ms

    def verify_checkpoint(self, document: JsonInput, *, period: int | None = None) -> Checkpoint:
        """Verifies that a checkpoint is authentic, and current unless `period` names it."""
        checkpoint = parse_struct(Checkpoint, document, "checkpoint")
        self._check_checkpoint_signature(checkpoint)
        check_period(checkpoint.period, period, self.get_time_ms())
        return checkpoint

    def verify_receipt_proof(
        self,
        document: JsonInput,
        *,
        receipt: int,
        holder: int | Omitted = OMITTED,
        pledgee: int | Omitted = OMITTED,
        period: int | None = None,
    ) -> ReceiptProof:
        """Verifies an authentic proof of `receipt` that is current, unless `period` names it.

        Naming `holder` or `pledgee` requires that account and an active receipt. None is an error.
        """
        expectation = Expectation(receipt, holder, pledgee, period)
        proof = parse_struct(ReceiptProof, document, "proof")
        state, record, terms = proof.state, proof.receipt, proof.terms
        _check_state(proof)
        _check_path("receipts", record, record.id, state.receipts, proof.receipt_path)
        check_equal("terms_index", "terms index", record.terms_index, terms.index)
        _check_path("terms", terms, terms.index, state.terms, proof.terms_path)
        self._check_checkpoint_signature(proof.checkpoint)
        # Last, so that an error about the holder or the period reports authentic values.
        expectation.check_proof(proof, self.get_time_ms())
        return proof

    def verify_site_proof(
        self, document: JsonInput, site: int, *, period: int | None = None
    ) -> SiteProof:
        """Verifies that `leaf` has the limits and outstanding totals of `site`."""
        proof = parse_struct(SiteProof, document, "proof")
        index = U32_CODEC.parse_value(site, "site")
        _check_path("sites", proof.leaf, index, proof.state.sites, proof.path)
        self._check_signed_state(proof, period)
        return proof

    def verify_account_proof(
        self, document: JsonInput, account: int, *, period: int | None = None
    ) -> AccountProof:
        """Verifies that `leaf` has the keys of `account`."""
        proof = parse_struct(AccountProof, document, "proof")
        index = U32_CODEC.parse_value(account, "account")
        _check_path("accounts", proof.leaf, index, proof.state.accounts, proof.path)
        self._check_signed_state(proof, period)
        return proof

    def verify_acknowledgment(self, document: JsonInput, request_id: bytes) -> Acknowledgment:
        """Verifies the final result of request `request_id`. Its outcome may be a rejection."""
        acknowledgment = parse_struct(Acknowledgment, document, "acknowledgment")
        _check_format_version(acknowledgment.format_version)
        _check_result(acknowledgment, request_id)
        message = b"vidalia/block/v1" + encode_struct(acknowledgment.block)
        self._group_key.check_signature(_ACKNOWLEDGMENT_DST, message, acknowledgment.signature)
        return acknowledgment

    def _check_signed_state(self, proof: SignedState, period: int | None) -> None:
        _check_state(proof)
        self._check_checkpoint_signature(proof.checkpoint)
        check_period(proof.checkpoint.period, period, self.get_time_ms())

    def _check_checkpoint_signature(self, checkpoint: Checkpoint) -> None:
        message = b"vidalia/checkpoint/v1" + checkpoint.period.to_bytes(8, "big") + checkpoint.root
        self._group_key.check_signature(_CHECKPOINT_DST, message, checkpoint.signature)
