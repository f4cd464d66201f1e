"""Block proofs, except the check of their signature; see `docs/protocol/verification.md`."""

from dataclasses import dataclass
from hashlib import sha256
from typing import TypedDict

from vidalia.codec import HASH_CODEC, U8, U64, U64_CODEC, Bytes32, encode_struct, raise_malformed
from vidalia.errors import VerifyError, check_equal
from vidalia.formats import (
    FORMAT_VERSION,
    Acknowledgment,
    BlockDigest,
    BlsSignature,
    MerklePath,
    RequestResult,
    StateSummary,
)
from vidalia.history_formats import ProofPage, RequestBody
from vidalia.json_text import Variant
from vidalia.statement import check_path

MAX_BLOCK_AGE_MS = 2_000
"""Longest time since its timestamp for which a block is recent."""
MAX_CLOCK_LEAD_MS = 500
"""A committed block's timestamp is at most this far ahead of a correct clock."""
_NONCE_SIGNER = Variant("operator", 0xFFFF)


@dataclass(frozen=True)
class NonceProof:
    """Shows that a request of the block depends on the caller's nonce, which it omits."""

    siblings: MerklePath
    key: Bytes32
    result: RequestResult
    index: U64
    path: MerklePath


@dataclass(frozen=True)
class BlockProof:
    """A self-contained proof of receipts with their terms and sites after one block."""

    format_version: U8
    block: BlockDigest
    signature: BlsSignature
    state: StateSummary
    pages: tuple[ProofPage, ...]
    nonce_proof: NonceProof | None


class BlockOptions(TypedDict, total=False):
    """The fields of a `BlockFreshness` that a live read can have."""

    nonce: bytes | None
    after: Acknowledgment | BlockProof | None
    min_height: int | None


class SavedBlockOptions(BlockOptions, total=False):
    height: int | None


@dataclass(frozen=True)
class BlockFreshness:
    """The blocks for which a proof is accepted. Exactly one field is set."""

    nonce: bytes | None = None
    after: Acknowledgment | BlockProof | None = None
    min_height: int | None = None
    height: int | None = None

    def __post_init__(self) -> None:
        if sum(value is not None for value in vars(self).values()) != 1:
            raise_malformed("freshness", f"exactly one of {', '.join(vars(self))}")
        if self.nonce is not None:
            is_bytes = isinstance(self.nonce, bytes)
            HASH_CODEC.parse_value(self.nonce.hex() if is_bytes else None, "nonce")
        if not isinstance(self.after, Acknowledgment | BlockProof | None):
            raise_malformed("after", "an acknowledgment or a block proof")
        for name, height in [("min_height", self.min_height), ("height", self.height)]:
            if height is not None:
                U64_CODEC.parse_value(height, name)

    def get_minimum_block(self) -> tuple[int, int]:
        """Returns the least height and timestamp of a recent block."""
        if self.after is None:
            return self.min_height or 0, 0
        return self.after.block.record.height, self.after.block.record.timestamp_ms

    def check_proof(self, proof: BlockProof, now_ms: int) -> None:
        """Checks the authentic block of `proof` at the Unix time `now_ms`."""
        if self.nonce is not None:
            _check_nonce(proof, self.nonce)
        elif self.height is not None:
            check_equal("wrong_height", "height", self.height, proof.block.record.height)
        else:
            self._check_recency(proof.block.record.height, proof.block.record.timestamp_ms, now_ms)

    def _check_recency(self, height: int, timestamp_ms: int, now_ms: int) -> None:
        (min_height, min_timestamp_ms), age_ms = self.get_minimum_block(), now_ms - timestamp_ms
        if height < min_height or timestamp_ms < min_timestamp_ms:
            message = (
                f"expected a block from height {min_height} and timestamp_ms {min_timestamp_ms} "
                f"on, got height {height} and timestamp_ms {timestamp_ms}"
            )
            raise VerifyError("wrong_height", message)
        if age_ms > MAX_BLOCK_AGE_MS:
            message = (
                f"height {height} is {age_ms} ms old by this device's clock, "
                f"limit {MAX_BLOCK_AGE_MS} ms"
            )
            raise VerifyError("stale_block", message)
        if -age_ms > MAX_CLOCK_LEAD_MS:
            message = (
                f"height {height} is dated {-age_ms} ms ahead of this device's clock, "
                f"limit {MAX_CLOCK_LEAD_MS} ms"
            )
            raise VerifyError("future_block", message)


def _check_nonce(proof: BlockProof, nonce: bytes) -> None:
    error = VerifyError("wrong_nonce", "the proof does not answer the caller's nonce")
    if (nonce_proof := proof.nonce_proof) is None:
        raise error
    result, results = nonce_proof.result, proof.block.record.results
    check_path("results", result, nonce_proof.index, results, nonce_proof.path)
    root = nonce
    for sibling in nonce_proof.siblings:
        root = sha256(b"\1" + min(root, sibling) + max(root, sibling)).digest()
    operations = (Variant("after", root),)
    body = RequestBody(FORMAT_VERSION, _NONCE_SIGNER, result.expires_at_ms, 0, operations)
    preimage = b"vidalia/req/v1" + proof.block.registry_id + nonce_proof.key + encode_struct(body)
    if sha256(preimage).digest() != result.request_id:
        raise error
