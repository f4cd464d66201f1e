"""Proofs of an account's delegates and consent, of the locks of a deal, and of the registrar."""

from dataclasses import dataclass
from typing import Annotated, Literal, TypeAlias

from vidalia.codec import U8, U32, U64, Boolean, Bytes32
from vidalia.errors import VerifyError
from vidalia.formats import MerklePath, SignedState, TreeHead
from vidalia.history_formats import UnionCodec
from vidalia.json_text import Variant, format_json, parse_json
from vidalia.registrar import Appointment, Hold, Rekey
from vidalia.statement import check_path

SYSTEM_TABLE_INDEX = 4
"""The index of the table's head in the system tree."""

SystemKey: TypeAlias = int | bytes | Variant
"""An account, the id of a deal, `REGISTRAR_KEY`, or the key of a hold or a rekey."""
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
    "order",
]
_ROUTES = {
    "authority": "/v1/accounts/{}/authority",
    "deal": "/v1/deals/{}/proof",
    "registrar": "/v1/registrar",
    "rekey": "/v1/accounts/{}/rekey",
    "hold": "/v1/receipts/{}/hold",
}


@dataclass(frozen=True)
class _NoFields:
    pass


REGISTRAR_KEY = Variant("registrar", _NoFields())
SYSTEM_KEY_CODEC = UnionCodec(authority=U32, deal=Bytes32, registrar=_NoFields, rekey=U32, hold=U64)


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


SystemRecord: TypeAlias = Authority | DealRecord | Appointment | Rekey | Hold


@dataclass(frozen=True)
class SystemLeaf:
    record: Annotated[
        Variant,
        UnionCodec(
            authority=Authority, deal=DealRecord, registrar=Appointment, rekey=Rekey, hold=Hold
        ),
    ]
    next_key: Annotated[Variant, SYSTEM_KEY_CODEC]

    @property
    def key(self) -> SystemKey:
        record: SystemRecord = self.record.value
        match record:
            case Authority() | Rekey():
                return Variant(self.record.name, record.account)
            case DealRecord():
                return record.id
            case Hold():
                return build_hold_key(record.receipt)
        return REGISTRAR_KEY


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

    def find_record(self, key: SystemKey) -> SystemRecord | None:
        """Returns the record of `key`, for which the proof was verified, if there is one."""
        leaf = self.inclusion.leaf if self.inclusion else None
        return leaf.record.value if leaf and encode_key(leaf.key) == encode_key(key) else None


def _parse_key(key: SystemKey) -> Variant:
    if not isinstance(key, Variant):
        key = Variant("deal" if isinstance(key, bytes) else "authority", key)
    return SYSTEM_KEY_CODEC.parse_value(parse_json(format_json(key)), "key")


def encode_key(key: SystemKey) -> bytes:
    """Returns bytes that sort as `key` does."""
    key = _parse_key(key)
    encoding = SYSTEM_KEY_CODEC.encode_value(key)
    return encoding[:1] + encoding[:0:-1] if isinstance(key.value, int) else encoding


def build_system_path(key: SystemKey) -> str:
    """Returns the route that proves the record of `key`."""
    key = _parse_key(key)
    return _ROUTES[key.name].format(key.value.hex() if key.name == "deal" else key.value)


def build_hold_key(receipt: int) -> SystemKey:
    return Variant("hold", receipt)


def build_rekey_key(account: int) -> SystemKey:
    return Variant("rekey", account)


def check_system_inclusion(proof: SystemProof, key: SystemKey) -> None:
    """Checks that the state of `proof` has the record of `key`, or has none."""
    target, system = encode_key(key), proof.state.system
    is_covered = system.size <= SYSTEM_TABLE_INDEX
    if inclusion := proof.inclusion:
        table, leaf = inclusion.table, inclusion.leaf
        check_path("system", table, SYSTEM_TABLE_INDEX, system, inclusion.table_path)
        check_path("system table", leaf, inclusion.index, table, inclusion.path)
        own, following = encode_key(leaf.key), encode_key(leaf.next_key)
        is_covered = own <= target < following if own < following else not following <= target < own
    if not is_covered:
        raise VerifyError("invalid_path", "the proof does not cover the key")
