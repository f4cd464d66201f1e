"""Proofs of an account's delegates and consent, and of the locks of a deal."""

from dataclasses import dataclass
from typing import Annotated, Literal, TypeAlias

from vidalia.codec import HASH_CODEC, U8, U32, U32_CODEC, U64, Boolean, Bytes32
from vidalia.errors import VerifyError
from vidalia.formats import MerklePath, SignedState, TreeHead
from vidalia.history_formats import UnionCodec
from vidalia.json_text import Variant
from vidalia.statement import check_path

_SYSTEM_TABLE_INDEX = 4
"""The index of the table's head in the system tree."""

SystemKey: TypeAlias = int | bytes
"""An account, or the id of a deal."""
Permission: TypeAlias = Literal[
    "transfer",
    "pledge",
    "release",
    "enforce",
    "split",
    "cancel",
    "issue",
    "open_account",
    "confirm",
]


@dataclass(frozen=True)
class Delegate:
    """A further key of an account. `operations` are in the order of `Permission`."""

    key: Bytes32
    operations: tuple[Permission, ...]
    approvals: U8 = 1
    max_daily_grams: U64 | None = None
    expires_at_ms: U64 | None = None


@dataclass(frozen=True)
class Consent:
    """What reaches an account only in a deal in which it has a leg."""

    transfers: Boolean = False
    pledges: Boolean = False
    issues: Boolean = False


@dataclass(frozen=True)
class DelegateState:
    delegate: Delegate
    day: U32
    used_grams: U64


@dataclass(frozen=True)
class InheritedLocks:
    recovery_key: Bytes32 | None


@dataclass(frozen=True)
class Authority:
    account: U32
    delegates: tuple[DelegateState, ...]
    consent: Consent
    inherited_locks: InheritedLocks | None


@dataclass(frozen=True)
class DealLock:
    account: U32
    leg_keys: tuple[Bytes32, ...]
    held_receipts: tuple[U64, ...]
    pledged_receipts: tuple[U64, ...]
    is_inherited: Boolean


@dataclass(frozen=True)
class DealRecord:
    id: Bytes32
    deadline_ms: U64
    state: Annotated[Variant, UnionCodec(locked=tuple[DealLock, ...], withdrawn=U32, committed=U32)]


@dataclass(frozen=True)
class SystemLeaf:
    record: Annotated[Variant, UnionCodec(authority=Authority, deal=DealRecord)]
    next_key: Annotated[Variant, UnionCodec(authority=U32, deal=Bytes32)]

    @property
    def key(self) -> SystemKey:
        record: Authority | DealRecord = self.record.value
        return record.account if isinstance(record, Authority) else record.id


@dataclass(frozen=True)
class SystemInclusion:
    table: TreeHead
    table_path: MerklePath
    index: U64
    leaf: SystemLeaf
    path: MerklePath


@dataclass(frozen=True)
class SystemProof(SignedState):
    inclusion: SystemInclusion | None

    def find_record(self, key: SystemKey) -> Authority | DealRecord | None:
        """Returns the record of `key`, for which the proof was verified, if there is one."""
        leaf = self.inclusion.leaf if self.inclusion else None
        return leaf.record.value if leaf and leaf.key == key else None


def encode_key(key: SystemKey) -> bytes:
    """Returns bytes that sort as `key` does."""
    if isinstance(key, bytes):
        HASH_CODEC.parse_value(key.hex(), "key")
        return b"\1" + key
    return b"\0" + U32_CODEC.parse_value(key, "key").to_bytes(4, "big")


def check_system_inclusion(proof: SystemProof, key: SystemKey) -> None:
    """Checks that the state of `proof` has the record of `key`, or has none."""
    target, system = encode_key(key), proof.state.system
    is_covered = system.size <= _SYSTEM_TABLE_INDEX
    if inclusion := proof.inclusion:
        table, leaf = inclusion.table, inclusion.leaf
        check_path("system", table, _SYSTEM_TABLE_INDEX, system, inclusion.table_path)
        check_path("system table", leaf, inclusion.index, table, inclusion.path)
        own, following = encode_key(leaf.key), encode_key(leaf.next_key.value)
        is_covered = own <= target < following if own < following else not following <= target < own
    if not is_covered:
        raise VerifyError("invalid_path", "the proof does not cover the key")
