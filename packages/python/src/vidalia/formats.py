"""The proved formats. Field order is encoding order."""

from dataclasses import dataclass
from typing import Annotated, Literal, TypeAlias

from vidalia.codec import (
    U8,
    U16,
    U32,
    U32_CODEC,
    U64,
    Boolean,
    Bytes32,
    ByteString,
    Codec,
    HexCodec,
    Text,
    raise_malformed,
)

FORMAT_VERSION = 1
_NO_PLEDGEE = 0xFFFF_FFFF

Unit: TypeAlias = Literal["gram", "centipound"]
Outcome: TypeAlias = Literal[
    "committed",
    "invalid_operation",
    "wrong_key",
    "unknown_receipt",
    "unknown_account",
    "unknown_site",
    "receipt_retired",
    "not_holder",
    "pledged",
    "not_pledgee",
    "version_conflict",
    "not_warehouse",
    "site_inactive",
    "wrong_serial",
    "quota_exceeded",
    "capacity_exceeded",
    "invalid_quantity",
    "invalid_key",
    "governance_refused",
]
BlsSignature: TypeAlias = Annotated[bytes, HexCodec(48)]
MerklePath: TypeAlias = tuple[Bytes32, ...]


class _PledgeeCodec(Codec):
    """An optional account in 4 bytes. The reserved id would be a second spelling of null."""

    def parse_value(self, value: object, path: str) -> int | None:
        if value == _NO_PLEDGEE:
            raise_malformed(path, f"an id below {_NO_PLEDGEE}")
        return None if value is None else U32_CODEC.parse_value(value, path)

    def encode_value(self, value: int | None) -> bytes:
        return U32_CODEC.encode_value(_NO_PLEDGEE if value is None else value)


@dataclass(frozen=True)
class Checkpoint:
    """The group's signature on the state root of a period."""

    period: U64
    root: Bytes32
    signature: BlsSignature


@dataclass(frozen=True)
class TreeHead:
    """The root and leaf count of a Merkle tree."""

    root: Bytes32
    size: U64


@dataclass(frozen=True)
class StateSummary:
    """The preimage of a state root."""

    format_version: U8
    registry_id: Bytes32
    height: U64
    timestamp_ms: U64
    receipts: TreeHead
    terms: TreeHead
    accounts: TreeHead
    sites: TreeHead
    blocks: TreeHead
    system: TreeHead


@dataclass(frozen=True)
class Receipt:
    """A warehouse receipt. It is a claim to grain only while `status` is "active"."""

    id: U64
    holder: U32
    pledgee: Annotated[int | None, _PledgeeCodec()]
    quantity: U64
    version: U32
    terms_index: U32
    site: U32
    commodity: U16
    unit: Unit
    status: Literal["active", "split", "cancelled"]


@dataclass(frozen=True)
class Terms:
    """A receipt's immutable text: by convention a JSON object, written by the warehouse."""

    index: U32
    site: U32
    serial: U64
    text: ByteString


@dataclass(frozen=True)
class SignedState:
    """The fields that every proof has."""

    format_version: U8
    checkpoint: Checkpoint
    state: StateSummary


@dataclass(frozen=True)
class ReceiptProof(SignedState):
    """A self-contained proof of a receipt and its terms."""

    receipt: Receipt
    receipt_path: MerklePath
    terms: Terms
    terms_path: MerklePath


@dataclass(frozen=True)
class SiteLimits:
    """The quotas and capacity that the operators have granted to a site."""

    receipt_quota: U64
    account_quota: U32
    capacity_tonnes: U64
    is_active: Boolean


@dataclass(frozen=True)
class OutstandingTotal:
    """The sum of a site's active receipts with one commodity and one unit."""

    commodity: U16
    unit: Unit
    quantity: U64


@dataclass(frozen=True)
class Site:
    """A warehouse site."""

    id: U32
    name: Text
    warehouse: U32
    limits: SiteLimits
    next_serial: U64
    receipt_count: U64
    account_count: U32
    totals: tuple[OutstandingTotal, ...]


@dataclass(frozen=True)
class SiteProof(SignedState):
    """A self-contained proof of a site's limits and outstanding totals."""

    leaf: Site
    path: MerklePath


@dataclass(frozen=True)
class Account:
    """The public keys of an account."""

    id: U32
    key: Bytes32
    recovery_key: Bytes32 | None


@dataclass(frozen=True)
class AccountProof(SignedState):
    """A self-contained proof of an account's keys."""

    leaf: Account
    path: MerklePath


@dataclass(frozen=True)
class RequestResult:
    """A request's outcome, and the first receipt and account that it created."""

    request_id: Bytes32
    expires_at_ms: U64
    outcome: Outcome
    operation_index: U8
    first_receipt: U64
    first_account: U32


@dataclass(frozen=True)
class BlockRecord:
    """An executed block."""

    height: U64
    timestamp_ms: U64
    block_hash: Bytes32
    parent_state_root: Bytes32
    results: TreeHead


@dataclass(frozen=True)
class BlockDigest:
    """What an acknowledgment's signature covers."""

    registry_id: Bytes32
    record: BlockRecord
    state_root: Bytes32


@dataclass(frozen=True)
class Acknowledgment:
    """A self-contained proof of a request's outcome."""

    format_version: U8
    result: RequestResult
    index: U64
    path: MerklePath
    block: BlockDigest
    signature: BlsSignature
