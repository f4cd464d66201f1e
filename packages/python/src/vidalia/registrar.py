"""The registrar's acts and records, as specified in `docs/protocol/registrar.md`."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Literal

from vidalia.codec import HASH_CODEC, U8, U32, U64, Bytes32
from vidalia.history_formats import UnionCodec
from vidalia.json_text import format_json, parse_json
from vidalia.operations import Extension

_ACT_PREFIX = b"\x0b"


@dataclass(frozen=True)
class Appointment:
    account: U32
    keys: tuple[Bytes32, ...]
    approvals: U8
    delay_ms: U64


@dataclass(frozen=True)
class Rekey:
    """A pending replacement of both keys of `account`."""

    account: U32
    order: Bytes32
    key: Bytes32
    recovery_key: Bytes32 | None
    due_ms: U64


@dataclass(frozen=True)
class Disposal:
    kind: Literal["lift", "transfer", "void"]
    to: U32
    due_ms: U64


@dataclass(frozen=True)
class Hold:
    """`holder` and `pledgee` are those from before the hold."""

    receipt: U64
    order: Bytes32
    holder: U32
    pledgee: U32 | None
    disposal: Disposal | None


@dataclass(frozen=True)
class _LiftAction:
    id: U64
    version: U32


@dataclass(frozen=True)
class _TransferAction:
    receipt: U64
    to: U32


@dataclass(frozen=True)
class _RekeyAction:
    account: U32
    key: Bytes32
    recovery_key: Bytes32 | None


_ACTION_CODEC = UnionCodec(
    hold=U64,
    lift=_LiftAction,
    transfer=_TransferAction,
    void=U64,
    rekey=_RekeyAction,
    cancel_rekey=U32,
)


def build_act(order: bytes, action: Mapping[str, object]) -> Extension:
    """Returns the operation of `action`, such as `{"hold": 5}`, for the only leg of a deal."""
    parsed = _ACTION_CODEC.parse_value(parse_json(format_json(action)), "action")
    order = HASH_CODEC.parse_value(order.hex(), "order")
    return Extension(_ACT_PREFIX + order + _ACTION_CODEC.encode_value(parsed))
