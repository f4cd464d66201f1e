"""Offline verification, as specified in `docs/protocol/verification.md`."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import TypeVar, Unpack, cast

from vidalia.block_proof import BlockFreshness, BlockProof, SavedBlockOptions
from vidalia.codec import (
    HASH_CODEC,
    U32_CODEC,
    U64_CODEC,
    JsonInput,
    ListCodec,
    encode_struct,
    parse_struct,
    require_object,
)
from vidalia.errors import VerifyError, check_equal
from vidalia.expectation import (
    OMITTED,
    Expectation,
    Omitted,
    check_accounts,
    check_period,
    get_unix_ms,
)
from vidalia.formats import (
    FORMAT_VERSION,
    AccountProof,
    Acknowledgment,
    BlockDigest,
    Checkpoint,
    MerklePath,
    ReceiptProof,
    RequestResult,
    SignedState,
    SiteProof,
)
from vidalia.group_key import GroupKey
from vidalia.history_formats import BatchProof, PortfolioProof, RequestProof, TitleProof
from vidalia.json_text import MAX_LARGE_DOCUMENT_BYTES, parse_json
from vidalia.portfolio import (
    check_block_receipt,
    check_collateral,
    check_pages,
    check_portfolio,
    check_receipt_set,
)
from vidalia.statement import check_format_version, check_path, check_state, check_state_root
from vidalia.system_table import SystemKey, SystemProof, check_system_inclusion
from vidalia.title import Title, check_execution, check_inclusion, check_title

T = TypeVar("T")

_PATH_CODEC = ListCodec(HASH_CODEC)
_CHECKPOINT_DST = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
_ACKNOWLEDGMENT_DST = b"VIDALIA_ACK_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"


def _parse_large_proof(proof_type: type[T], document: JsonInput) -> T:
    if isinstance(document, str | bytes):
        document = require_object(parse_json(document, MAX_LARGE_DOCUMENT_BYTES))
    return parse_struct(proof_type, document, "proof")


def _check_result(acknowledgment: Acknowledgment, request_id: bytes) -> None:
    result, tree = acknowledgment.result, acknowledgment.block.record.results
    check_equal("wrong_request", "request", request_id, result.request_id)
    check_path("results", result, acknowledgment.index, tree, acknowledgment.path)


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
        self._check_receipt_proof(proof, expectation)
        return proof

    def verify_site_proof(
        self, document: JsonInput, site: int, *, period: int | None = None
    ) -> SiteProof:
        """Verifies that `leaf` has the limits and outstanding totals of `site`."""
        proof = parse_struct(SiteProof, document, "proof")
        index = U32_CODEC.parse_value(site, "site")
        check_path("sites", proof.leaf, index, proof.state.sites, proof.path)
        self._check_signed_state(proof, period)
        return proof

    def verify_account_proof(
        self, document: JsonInput, account: int, *, period: int | None = None
    ) -> AccountProof:
        """Verifies that `leaf` has the keys of `account`."""
        proof = parse_struct(AccountProof, document, "proof")
        index = U32_CODEC.parse_value(account, "account")
        check_path("accounts", proof.leaf, index, proof.state.accounts, proof.path)
        self._check_signed_state(proof, period)
        return proof

    def verify_system_proof(
        self, document: JsonInput, key: SystemKey, *, period: int | None = None
    ) -> SystemProof:
        """Verifies the record of `key` or its absence, which `find_record` then returns."""
        proof = _parse_large_proof(SystemProof, document)
        check_system_inclusion(proof, key)
        self._check_signed_state(proof, period)
        return proof

    def verify_acknowledgment(self, document: JsonInput, request_id: bytes) -> Acknowledgment:
        """Verifies the final result of request `request_id`. Its outcome may be a rejection."""
        acknowledgment = parse_struct(Acknowledgment, document, "acknowledgment")
        check_format_version(acknowledgment.format_version)
        _check_result(acknowledgment, request_id)
        self._check_block_signature(acknowledgment.block, acknowledgment.signature)
        return acknowledgment

    def verify_request_proof(self, document: JsonInput, request_id: bytes) -> RequestProof:
        """Verifies the content and the final result of a request, which may be a rejection."""
        proof = _parse_large_proof(RequestProof, document)
        request, anchor = proof.request, proof.anchor.value
        check_format_version(proof.format_version)
        check_equal("wrong_request", "request", request_id, request.result.request_id)
        if proof.anchor.name == "block_signature":
            check_execution(request, anchor.registry_id)
            block = BlockDigest(anchor.registry_id, request.block, anchor.state_root)
            self._check_block_signature(block, anchor.signature)
        else:
            check_state(SignedState(proof.format_version, anchor.checkpoint, anchor.state))
            check_inclusion(request, anchor.state, anchor.block_path)
            self._check_checkpoint_signature(anchor.checkpoint)
        return proof

    def verify_title_proof(
        self,
        document: JsonInput,
        *,
        receipt: int,
        holder: int | Omitted = OMITTED,
        pledgee: int | Omitted = OMITTED,
        period: int | None = None,
        at_ms: int | None = None,
    ) -> Title:
        """Verifies the whole history of `receipt`.

        With the Unix time `at_ms`, `holder` and `pledgee` apply to the record at that time, and the
        proof may have any age.
        """
        expectation = Expectation(receipt, holder, pledgee, period)
        at_ms = None if at_ms is None else U64_CODEC.parse_value(at_ms, "at_ms")
        proof = _parse_large_proof(TitleProof, document)
        if at_ms is not None and period is None:
            period = proof.current.checkpoint.period
        self._check_receipt_proof(proof.current, Expectation(receipt, OMITTED, OMITTED, period))
        title = check_title(proof)
        record = title.receipt if at_ms is None else title.find_receipt_at(at_ms)
        check_accounts(record, expectation.holder, expectation.pledgee)
        return replace(title, receipt=record)

    def verify_batch_proof(
        self, document: JsonInput, receipts: Sequence[int], *, period: int | None = None
    ) -> BatchProof:
        """Verifies that a batch proof has exactly `receipts`, which may be in any order."""
        proof = _parse_large_proof(BatchProof, document)
        check_pages(proof)
        self._check_signed_state(proof, period)
        check_receipt_set(proof, receipts)
        return proof

    def verify_collateral(
        self,
        document: JsonInput,
        receipts: Sequence[int],
        pledgee: int,
        *,
        period: int | None = None,
    ) -> BatchProof:
        """Also requires active receipts, pledged to `pledgee`, at sites in good standing."""
        proof = self.verify_batch_proof(document, receipts, period=period)
        check_collateral(proof, pledgee)
        return proof

    def verify_block_proof(
        self,
        document: JsonInput,
        receipts: Sequence[int],
        **freshness: Unpack[SavedBlockOptions],
    ) -> BlockProof:
        """Verifies that a block proof has exactly `receipts`, under exactly one rule of freshness.

        - `nonce`: a block that was proposed after the caller drew these 32 bytes.
        - `after`, `min_height`: a block of the last 2 s that is not before that one.
        - `height`: exactly that block, whatever its age. The proof then says only when it held.

        The error `unknown_receipt` is proved like a success.
        """
        rule = BlockFreshness(**freshness)
        ids = {U64_CODEC.parse_value(receipt, "receipt") for receipt in receipts}
        proof = _parse_large_proof(BlockProof, document)
        check_pages(proof)
        check_state_root(proof.format_version, proof.state, proof.block.state_root)
        self._check_block_signature(proof.block, proof.signature)
        rule.check_proof(proof, self.get_time_ms())
        unknown = {receipt for receipt in ids if receipt >= proof.state.receipts.size}
        check_receipt_set(proof, ids - unknown)
        if unknown:
            message = f"receipt {min(unknown)} does not exist in the proved state"
            raise VerifyError("unknown_receipt", message)
        return proof

    def verify_block_receipt(
        self,
        document: JsonInput,
        *,
        receipt: int,
        holder: int | Omitted = OMITTED,
        pledgee: int | Omitted = OMITTED,
        **freshness: Unpack[SavedBlockOptions],
    ) -> BlockProof:
        """Like `verify_receipt_proof`. Naming `pledgee` also requires a site in good standing."""
        expectation = Expectation(receipt, holder, pledgee, None)
        proof = self.verify_block_proof(document, [receipt], **freshness)
        check_block_receipt(proof, expectation)
        return proof

    def verify_block_collateral(
        self,
        document: JsonInput,
        receipts: Sequence[int],
        pledgee: int,
        **freshness: Unpack[SavedBlockOptions],
    ) -> BlockProof:
        """Like `verify_collateral`, for a block proof."""
        proof = self.verify_block_proof(document, receipts, **freshness)
        check_collateral(proof, pledgee)
        return proof

    def verify_portfolio_proof(
        self, document: JsonInput, account: int, *, period: int | None = None
    ) -> PortfolioProof:
        """Verifies that a proof has every active receipt that `account` holds or has in pledge."""
        proof = _parse_large_proof(PortfolioProof, document)
        check_format_version(proof.format_version)
        check_equal("wrong_account", "account", account, proof.account)
        check_pages(proof.receipts)
        self._check_checkpoint_signature(proof.counts.checkpoint)
        check_portfolio(proof)
        self._check_signed_state(proof.receipts, period)
        return proof

    def _check_receipt_proof(self, proof: ReceiptProof, expectation: Expectation) -> None:
        state, record, terms = proof.state, proof.receipt, proof.terms
        check_state(proof)
        check_path("receipts", record, record.id, state.receipts, proof.receipt_path)
        check_equal("terms_index", "terms index", record.terms_index, terms.index)
        check_path("terms", terms, terms.index, state.terms, proof.terms_path)
        self._check_checkpoint_signature(proof.checkpoint)
        # Last, so that an error about the holder or the period reports authentic values.
        expectation.check_proof(proof, self.get_time_ms())

    def _check_block_signature(self, block: BlockDigest, signature: bytes) -> None:
        message = b"vidalia/block/v1" + encode_struct(block)
        self._group_key.check_signature(_ACKNOWLEDGMENT_DST, message, signature)

    def _check_signed_state(self, proof: SignedState, period: int | None) -> None:
        check_state(proof)
        self._check_checkpoint_signature(proof.checkpoint)
        check_period(proof.checkpoint.period, period, self.get_time_ms())

    def _check_checkpoint_signature(self, checkpoint: Checkpoint) -> None:
        message = b"vidalia/checkpoint/v1" + checkpoint.period.to_bytes(8, "big") + checkpoint.root
        self._group_key.check_signature(_CHECKPOINT_DST, message, checkpoint.signature)
