"""Fetches block proofs. They need no committee, and with a nonce no clock."""

import secrets
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import TypeVar

from vidalia.block_proof import MAX_BLOCK_AGE_MS, BlockFreshness, BlockOptions, BlockProof
from vidalia.codec import U64_CODEC, parse_struct, require_object
from vidalia.errors import RefusedError, VerifyError, VidaliaError
from vidalia.expectation import get_period
from vidalia.failover.driver import Call, Exchange, PendingError
from vidalia.failover.policy import WRITE_WAIT_MS
from vidalia.formats import Acknowledgment, StateSummary
from vidalia.freshness import FreshReader
from vidalia.history_formats import MAX_PROOF_RECEIPTS
from vidalia.operator_pool import OperatorPool
from vidalia.pages import map_pages, split_into_chunks
from vidalia.submission import ProofRequest
from vidalia.transport import OperatorError
from vidalia.verifier import Verifier

T = TypeVar("T")


@dataclass(frozen=True)
class VerifiedBlockProof:
    """A block proof that was fresh when it arrived."""

    proof: BlockProof
    nonce: bytes | None
    """The nonce that the proof answers, if the client has verified one."""


@dataclass(frozen=True)
class ProvedWrite(VerifiedBlockProof):
    """A commit, and a proof of a block that includes it."""

    acknowledgment: Acknowledgment


class MissingProofError(VidaliaError):
    """The request committed, but no block proof of it arrived."""

    def __init__(self, acknowledgment: Acknowledgment, cause: Exception) -> None:
        request_id = acknowledgment.result.request_id.hex()
        super().__init__(f"request {request_id} committed, but has no block proof: {cause}")
        self.acknowledgment = acknowledgment


def select_freshness(options: BlockOptions) -> BlockFreshness:
    """Draws a nonce if `options` has no value."""
    if names := options.keys() - BlockOptions.__annotations__:
        raise TypeError(f"unexpected keyword argument {min(names)!r}")
    if all(value is None for value in options.values()):
        return BlockFreshness(secrets.token_bytes(32))
    return BlockFreshness(**options)


def _sort_ids(receipts: Sequence[int]) -> list[int]:
    return sorted({U64_CODEC.parse_value(receipt, "receipt") for receipt in receipts})


def parse_proof_ids(receipts: Sequence[int]) -> list[int]:
    """Returns the distinct `receipts` in ascending order, if one proof can have them."""
    if len(ids := _sort_ids(receipts)) > MAX_PROOF_RECEIPTS:
        message = f"expected at most {MAX_PROOF_RECEIPTS} receipts in one proof, got {len(ids)}"
        raise RefusedError("too_large", message)
    return ids


def _require_receipts(ids: Sequence[int], proof: BlockProof) -> None:
    """Checks that all of `ids` exist in the state of the verified `proof`."""
    if unknown := [receipt for receipt in ids if receipt >= proof.state.receipts.size]:
        message = f"receipt {unknown[0]} does not exist at height {proof.state.height}"
        raise VerifyError("unknown_receipt", message)


class BlockReader:
    def __init__(self, pool: OperatorPool, reader: FreshReader, verifier: Verifier) -> None:
        self._pool, self._reader, self._verifier = pool, reader, verifier

    def fetch_proofs(
        self, receipts: Sequence[int], freshness: BlockFreshness
    ) -> list[VerifiedBlockProof]:
        """Each receipt must exist in every block.

        Otherwise one page could show a receipt, and a later one the parts of its split.
        """
        all_ids = _sort_ids(receipts)
        pages = split_into_chunks(all_ids, MAX_PROOF_RECEIPTS)
        proofs = map_pages(pages, lambda ids: [self.fetch_page(ids, freshness)])
        for verified in proofs:
            _require_receipts(all_ids[-1:], verified.proof)
        return proofs

    def complete_write(self, acknowledgment: Acknowledgment, request: ProofRequest) -> ProvedWrite:
        """Uses the proof that came with `acknowledgment` if it is valid, or else reads one."""
        freshness, ids = BlockFreshness(after=acknowledgment), request.ids
        with suppress(VidaliaError):  # The read reports an unknown receipt again.
            proof = self._verify_response(request.proof, ids, freshness)
            return ProvedWrite(self._finish_read(ids, proof, None).proof, None, acknowledgment)
        try:
            verified = self.fetch_page(ids, freshness)
        except VidaliaError as cause:
            raise MissingProofError(acknowledgment, cause) from cause
        return ProvedWrite(verified.proof, verified.nonce, acknowledgment)

    def prove_time_ms(self, deadline_ms: int) -> int:
        """Returns the timestamp of a block that depends on a new nonce."""
        return self.fetch_page([], select_freshness({}), deadline_ms).proof.state.timestamp_ms

    def fetch_page(
        self, ids: Sequence[int], freshness: BlockFreshness, deadline_ms: int | None = None
    ) -> VerifiedBlockProof:
        deadline_ms = deadline_ms or self._pool.compute_deadline_ms()
        if freshness.nonce is None and (
            recent := self._read_by_height(ids, freshness, deadline_ms)
        ):
            return self._finish_read(ids, recent, None)
        nonce = freshness.nonce or secrets.token_bytes(32)
        exchange = Exchange(
            f"/v1/proofs/block?nonce={nonce.hex()}&wait_ms={WRITE_WAIT_MS}",
            lambda response, _: self._verify_response(response, ids, BlockFreshness(nonce)),
            traffic="nonce",
            deadline_ms=deadline_ms,
        )
        proof = self._run_exchange(ids, exchange)
        # After a declared loss, the registry may be below the height of an acknowledgment.
        if proof.state.height < (freshness.min_height or 0):
            message = f"expected height {freshness.min_height}, got {proof.state.height}"
            raise RefusedError("not_signed", message)
        return self._finish_read(ids, proof, nonce)

    def _read_by_height(
        self, ids: Sequence[int], freshness: BlockFreshness, deadline_ms: int
    ) -> BlockProof | None:
        """Returns None if an operator shows no recent block."""
        min_height, min_timestamp_ms = freshness.get_minimum_block()

        def accept_error(error: OperatorError) -> None:
            if error.code != "not_signed":
                raise OperatorError(None, str(error))
            # Another operator can prove the known block while that is recent.
            if abs(self._verifier.get_time_ms() - min_timestamp_ms) <= MAX_BLOCK_AGE_MS:
                raise PendingError(str(error))

        def accept_response(response: object, _: Call) -> BlockProof | None:
            try:
                return self._verify_response(response, ids, freshness)
            except VerifyError as error:
                if error.code in ("stale_block", "future_block"):
                    return None
                raise

        # A longer wait could only return a block that is too old.
        path = f"/v1/proofs/block?min_height={min_height}&wait_ms={MAX_BLOCK_AGE_MS}"
        exchange = Exchange(
            path,
            accept_response,
            traffic="block",
            accept_error=accept_error,
            deadline_ms=deadline_ms,
        )
        return self._run_exchange(ids, exchange)

    def _run_exchange(self, ids: Sequence[int], exchange: Exchange[T]) -> T:
        exchange = replace(exchange, build_body=lambda _: {"receipts": ids}, prefers_mirrors=True)
        return self._pool.listed.run_exchange(exchange)

    def _verify_response(
        self, response: object, ids: Sequence[int], freshness: BlockFreshness
    ) -> BlockProof:
        """Returns the proof of those of `ids` that exist."""
        if response is None:
            raise PendingError("the block is not signed yet")
        document = require_object(response)
        state = parse_struct(StateSummary, require_object(document.get("state")), "proof.state")
        existing = [receipt for receipt in ids if receipt < state.receipts.size]
        return self._verifier.verify_block_proof(document, existing, **vars(freshness))

    def _finish_read(
        self, ids: Sequence[int], proof: BlockProof, nonce: bytes | None
    ) -> VerifiedBlockProof:
        self._reader.record_period(get_period(proof.state.timestamp_ms))
        _require_receipts(ids, proof)
        return VerifiedBlockProof(proof, nonce)
