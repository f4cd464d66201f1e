"""Verification of checkpoints, proofs and acknowledgments (docs/protocol/verification.md)."""

import functools
import hashlib
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeAlias

from py_arkworks_bls12381 import GT, G1Point, G2Point

Json: TypeAlias = Any
Encoder = Callable[[Json], bytes]

PERIOD_MS = 2000
CHECKPOINT_DST = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
BLOCK_DST = b"VIDALIA_ACK_V1_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
OUTCOMES = (
    "committed invalid_operation wrong_key unknown_receipt unknown_account unknown_site "
    "receipt_retired not_holder pledged not_pledgee version_conflict not_warehouse site_inactive "
    "wrong_serial quota_exceeded capacity_exceeded invalid_quantity invalid_key governance_refused"
)


class VerificationError(Exception):
    """A response is malformed or does not verify under the group key."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise VerificationError(message)


def define_integer(byte_count: int) -> Encoder:
    def encode_integer(value: Json) -> bytes:
        is_valid = type(value) is int and 0 <= value < 256**byte_count
        require_condition(is_valid, f"expected a u{8 * byte_count}, actual {value!r}")
        return int(value).to_bytes(byte_count, "little")

    return encode_integer


def decode_hex(value: Json) -> bytes:
    is_valid = isinstance(value, str) and len(value) % 2 == 0 and re.fullmatch("[0-9a-f]*", value)
    require_condition(is_valid, f"expected lowercase hex, actual {value!r:.80}")
    return bytes.fromhex(value)


def encode_hash(value: Json) -> bytes:
    data = decode_hex(value)
    require_condition(len(data) == 32, f"expected a hash of 32 bytes, actual {len(data)}")
    return data


def encode_bytes(value: Json) -> bytes:
    data = decode_hex(value)
    return U32(len(data)) + data


def define_enumeration(variant_names: str) -> Encoder:
    variants = variant_names.split()

    def encode_variant(value: Json) -> bytes:
        require_condition(value in variants, f"unknown variant {value!r}")
        return bytes([variants.index(value)])

    return encode_variant


def define_structure(**fields: Encoder) -> Encoder:
    def encode_structure(value: Json) -> bytes:
        is_valid = isinstance(value, dict) and value.keys() == fields.keys()
        require_condition(is_valid, f"expected an object with exactly the fields {list(fields)}")
        return b"".join(encode_field(value[name]) for name, encode_field in fields.items())

    return encode_structure


def encode_version(value: Json) -> bytes:
    require_condition(value == 1, f"expected format_version 1, actual {value!r}")
    return U8(value)


def encode_path(value: Json) -> bytes:
    require_condition(isinstance(value, list), "expected a list as Merkle path")
    return U32(len(value)) + b"".join(map(encode_hash, value))


U8, U16, U32, U64 = map(define_integer, (1, 2, 4, 8))
UNIT = define_enumeration("gram centipound")
TREE_HEAD = define_structure(root=encode_hash, size=U64)
STATE = define_structure(
    format_version=encode_version,
    registry_id=encode_hash,
    height=U64,
    timestamp_ms=U64,
    **dict.fromkeys(("receipts", "terms", "accounts", "sites", "blocks", "system"), TREE_HEAD),
)
RECEIPT = define_structure(
    id=U64,
    holder=U32,
    pledgee=lambda value: U32(0xFFFFFFFF if value is None else value),
    quantity=U64,
    version=U32,
    terms_index=U32,
    site=U32,
    commodity=U16,
    unit=UNIT,
    status=define_enumeration("active split cancelled"),
)
TERMS = define_structure(index=U32, site=U32, serial=U64, text=encode_bytes)
CHECKPOINT = define_structure(period=U64, root=encode_hash, signature=decode_hex)
PROOF = define_structure(
    format_version=encode_version,
    checkpoint=CHECKPOINT,
    state=STATE,
    receipt=RECEIPT,
    receipt_path=encode_path,
    terms=TERMS,
    terms_path=encode_path,
)
RESULT = define_structure(
    request_id=encode_hash,
    expires_at_ms=U64,
    outcome=define_enumeration(OUTCOMES),
    operation_index=U8,
    first_receipt=U64,
    first_account=U32,
)
BLOCK_RECORD = define_structure(
    height=U64,
    timestamp_ms=U64,
    block_hash=encode_hash,
    parent_state_root=encode_hash,
    results=TREE_HEAD,
)
BLOCK_DIGEST = define_structure(
    registry_id=encode_hash, record=BLOCK_RECORD, state_root=encode_hash
)
ACKNOWLEDGMENT = define_structure(
    format_version=encode_version,
    result=RESULT,
    index=U64,
    path=encode_path,
    block=BLOCK_DIGEST,
    signature=decode_hex,
)


def compute_hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def compute_state_root(state: Json) -> str:
    return compute_hash(b"vidalia/state/v1" + STATE(state)).hex()


def encode_checkpoint_message(period: int, root: str) -> bytes:
    return b"vidalia/checkpoint/v1" + U64(period)[::-1] + encode_hash(root)


def encode_block_message(block: Json) -> bytes:
    return b"vidalia/block/v1" + BLOCK_DIGEST(block)


def get_period_end_ms(period: int) -> int:
    return PERIOD_MS * (period + 1)


def verify_path(leaf: bytes, index: int, path: list[str], head: Json) -> None:
    require_condition(index < head["size"], f"index {index} is not below size {head['size']}")
    node, last_index = compute_hash(b"\0" + leaf), head["size"] - 1
    siblings = [bytes.fromhex(sibling) for sibling in reversed(path)]
    while last_index > 0:
        if index % 2 or index < last_index:
            require_condition(siblings, f"Merkle path of length {len(path)} is too short")
            sibling = siblings.pop()
            node = compute_hash(b"\1" + (sibling + node if index % 2 else node + sibling))
        index, last_index = index // 2, last_index // 2
    require_condition(not siblings, f"Merkle path of length {len(path)} is too long")
    require_condition(node.hex() == head["root"], f"Merkle path does not yield {head['root']}")


@dataclass(frozen=True)
class ProofQuery:
    receipt: int
    period: int | None = None
    min_period: int | None = None


class Verifier:
    """Each `verify_` method returns its verified document or raises `VerificationError`."""

    def __init__(self, group_key: str) -> None:
        self.group_key = G2Point.from_compressed_bytes(bytes.fromhex(group_key))
        if self.group_key == G2Point.identity():
            raise ValueError("group_public_key is the identity point")
        self.is_signature_valid = functools.cache(self._check_pairing)

    def _check_pairing(self, message: bytes, domain: bytes, signature: bytes) -> bool:
        try:
            point = G1Point.from_compressed_bytes(signature)
        except ValueError:
            return False
        return point != G1Point.identity() and GT.pairing_check(
            [-point, G1Point.hash_to_curve(message, domain)], [G2Point(), self.group_key]
        )

    def verify_checkpoint(self, checkpoint: Json, expected_period: int | None) -> Json:
        period = checkpoint.get("period")
        message = encode_checkpoint_message(period, checkpoint.get("root"))
        signature = decode_hex(checkpoint.get("signature"))
        require_condition(
            self.is_signature_valid(message, CHECKPOINT_DST, signature),
            f"invalid signature of period {period}",
        )
        require_condition(
            expected_period in (None, period), f"expected period {expected_period}, actual {period}"
        )
        return checkpoint

    def verify_proof(self, proof: Json, query: ProofQuery) -> Json:
        """Applies rules 1 to 6; the periods of `query` replace the age check of rule 7."""
        PROOF(proof)
        state, receipt, terms = proof["state"], proof["receipt"], proof["terms"]
        checkpoint = self.verify_checkpoint(proof["checkpoint"], query.period)
        require_condition(
            compute_state_root(state) == checkpoint["root"],
            "state does not hash to checkpoint.root",
        )
        verify_path(RECEIPT(receipt), receipt["id"], proof["receipt_path"], state["receipts"])
        require_condition(
            terms["index"] == receipt["terms_index"], "terms.index differs from receipt.terms_index"
        )
        verify_path(TERMS(terms), terms["index"], proof["terms_path"], state["terms"])
        require_condition(
            receipt["id"] == query.receipt,
            f"expected receipt {query.receipt}, actual {receipt['id']}",
        )
        require_condition(
            checkpoint["period"] >= (query.min_period or 0),
            f"period {checkpoint['period']} is below min_period {query.min_period}",
        )
        return proof

    def verify_acknowledgment(self, acknowledgment: Json, request_id: str) -> Json:
        ACKNOWLEDGMENT(acknowledgment)
        result, block = acknowledgment["result"], acknowledgment["block"]
        require_condition(
            result["request_id"] == request_id,
            f"expected request {request_id}, actual {result['request_id']}",
        )
        verify_path(
            RESULT(result),
            acknowledgment["index"],
            acknowledgment["path"],
            block["record"]["results"],
        )
        self.verify_block_signature(block, acknowledgment["signature"])
        return acknowledgment

    def verify_block_signature(self, block: Json, signature: str) -> None:
        require_condition(
            self.is_signature_valid(encode_block_message(block), BLOCK_DST, decode_hex(signature)),
            f"invalid signature of block {block['record']['height']}",
        )
