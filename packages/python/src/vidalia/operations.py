"""The operations that an account can sign. Field order is encoding order."""

from dataclasses import dataclass, is_dataclass
from typing import TypeAlias, get_args

from vidalia.codec import U16, U32, U64, Bytes32, ByteString, encode_struct, parse_struct
from vidalia.formats import Unit


@dataclass(frozen=True)
class VersionedReceipt:
    """A receipt and the version at which an operation expects it."""

    id: U64
    version: U32


@dataclass(frozen=True)
class Transfer:
    """Signed by the holder of an unpledged receipt."""

    receipt: VersionedReceipt
    to: U32


@dataclass(frozen=True)
class Pledge:
    """Signed by the holder of an unpledged receipt."""

    receipt: VersionedReceipt
    to: U32


@dataclass(frozen=True)
class Release:
    """Signed by the pledgee."""

    receipt: VersionedReceipt


@dataclass(frozen=True)
class Enforce:
    """Signed by the pledgee, who becomes the holder."""

    receipt: VersionedReceipt


@dataclass(frozen=True)
class Split:
    """Signed by the holder. Retires the receipt and creates one for each of `quantities`."""

    receipt: VersionedReceipt
    quantities: tuple[U64, ...]


@dataclass(frozen=True)
class Cancel:
    """Signed by the issuing warehouse while it is the holder."""

    receipt: VersionedReceipt


@dataclass(frozen=True)
class Issue:
    """Signed by the warehouse of `site`. `serial` is the site's next serial number."""

    site: U32
    serial: U64
    holder: U32
    pledgee: U32 | None
    commodity: U16
    quantity: U64
    unit: Unit
    terms: ByteString


@dataclass(frozen=True)
class OpenAccount:
    """Signed by a warehouse, which gets no power over the account."""

    key: Bytes32
    recovery_key: Bytes32 | None


@dataclass(frozen=True)
class RotateKey:
    """Signed by the account's key or its recovery key."""

    key: Bytes32
    recovery_key: Bytes32 | None


@dataclass(frozen=True)
class Extension:
    """Operation 9 of an account, which `vidalia.deals` builds."""

    payload: ByteString


Operation: TypeAlias = (
    Transfer
    | Pledge
    | Release
    | Enforce
    | Split
    | Cancel
    | Issue
    | OpenAccount
    | RotateKey
    | Extension
)
"""In the order of the variant numbers."""


def _build_json_value(value: object) -> object:
    if isinstance(value, int):
        return value
    if isinstance(value, bytes):
        return value.hex()
    if isinstance(value, list | tuple):
        return list(value)
    if not is_dataclass(value):
        return value
    return {name: _build_json_value(getattr(value, name)) for name in value.__dataclass_fields__}


def encode_operation(operation: Operation) -> bytes:
    """Returns the encoding of `operation`. Raises a `VerifyError` if a field is out of range."""
    variant_number = get_args(Operation).index(type(operation))
    validated = parse_struct(type(operation), _build_json_value(operation), "operation")
    return bytes([variant_number]) + encode_struct(validated)
