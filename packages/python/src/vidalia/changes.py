"""Committed operations, from the feed or from a proved request, and their effect on a receipt."""

import itertools
import struct
import typing
from dataclasses import MISSING, dataclass, fields, replace
from typing import Any, Literal

from vidalia.codec import U16, U32, U64, Bytes32, Text, derive_codec
from vidalia.formats import Receipt, Unit
from vidalia.history_formats import ExecutedRequest
from vidalia.json_text import get_field

_ORDINAL_BITS = 20
"""Bits of a cursor below its height."""
_HEADERS = [(b"\3", None), (b"\4\3\1", None), (b"\4\1", "lock"), (b"\4\2", "unlock")]
"""The bytes before the deal id in the header of a leg or a derived request, and its cause."""
_SITE_KEYS_PREFIX = b"\4\4"
_ORDER_PREFIX = b"\4\5"
_ORDER_STEPS = (
    "hold",
    "transfer_notice",
    "void_notice",
    "rekey_notice",
    "lift",
    "ordered_transfer",
    "void",
    "restored_pledge",
    "rekey",
    "rekey_cancellation",
)
_REFERENCE_PREFIX = b"\x08"


@dataclass(frozen=True)
class Change:
    """`version`, `holder` and `pledgee` are new. `site` to `terms_index` describe `receipt`."""

    cursor: U64
    height: U64
    timestamp_ms: U64
    request_id: Bytes32
    signer: U32
    kind: Literal[
        "issue",
        "transfer",
        "pledge",
        "release",
        "enforce",
        "split",
        "cancel",
        "open_account",
        "rotate_key",
    ]
    receipt: U64 | None = None
    version: U32 | None = None
    holder: U32 | None = None
    pledgee: U32 | None = None
    parts: tuple[U64, ...] = ()
    part_quantities: tuple[U64, ...] = ()
    account: U32 | None = None
    site: U32 | None = None
    commodity: U16 | None = None
    quantity: U64 | None = None
    unit: Unit | None = None
    terms_index: U32 | None = None
    deal: Bytes32 | None = None
    cause: Text | None = None
    """`lock` or `unlock` for the steps of a lock, `site_keys`, or a step of the registrar."""
    reference: Text | None = None
    key: Bytes32 | None = None
    """The key that signed: the account's or a delegate's."""
    order: Bytes32 | None = None
    owner: U32 | None = None
    """The account that the registrar's `order` concerns."""
    due_ms: U64 | None = None


_FIELD_CODECS = {
    name: derive_codec(annotation)
    for name, annotation in typing.get_type_hints(Change, include_extras=True).items()
}


def parse_change(value: object) -> Change:
    """Ignores unknown fields, because the feed may gain some."""
    values: dict[str, Any] = {
        field.name: _FIELD_CODECS[field.name].parse_value(get_field(value, field.name), field.name)
        for field in fields(Change)
        if field.default is MISSING or get_field(value, field.name) is not None
    }
    return Change(**values)


def get_cursor_height(cursor: int) -> int:
    return cursor >> _ORDINAL_BITS


def get_first_cursor(height: int) -> int:
    """Returns the cursor of the first change at `height`."""
    return height << _ORDINAL_BITS


def _read_header(payload: bytes) -> dict[str, object]:
    """Returns what the header of a leg or a derived request says about all of its changes."""
    if payload.startswith(_ORDER_PREFIX):
        step, order, owner, has_due_time = struct.unpack_from("<2xB32sI12x?", payload)
        due_ms = int.from_bytes(payload[-8:], "little") if has_due_time else None
        return {"cause": _ORDER_STEPS[step], "order": order, "owner": owner, "due_ms": due_ms}
    for prefix, cause in _HEADERS:
        if payload.startswith(prefix):
            return {"deal": payload.removeprefix(prefix), "cause": cause}
    return {"cause": "site_keys"} if payload.startswith(_SITE_KEYS_PREFIX) else {}


def list_changes(request: ExecutedRequest) -> list[Change]:
    """Returns the changes that `request` made, each with the first cursor of its block."""
    result, block, signer = request.result, request.block, request.body.signer.value
    receipt_ids = itertools.count(result.first_receipt)
    account_ids = itertools.count(result.first_account)
    if result.outcome != "committed" or request.body.signer.name != "account":
        return []
    changes, reference = [], None
    header: dict[str, object] = {}
    key = request.key if any(request.key) else None
    for variant in request.body.operations:
        kind, operation = variant.name, variant.value
        if kind == "governance":
            header = _read_header(operation) or header
            if operation.startswith(_REFERENCE_PREFIX):
                # The text follows the tag and its length.
                reference = operation[1 + 4 :].decode() or None
        if kind in ("governance", "after"):
            continue
        values: dict[str, Any] = {"kind": kind, "key": key, **header}
        if hasattr(operation, "receipt"):
            values.update(
                receipt=operation.receipt.id, version=(operation.receipt.version + 1) % 2**32
            )
        match kind:
            case "transfer":
                values.update(holder=operation.to)
            case "pledge":
                values.update(pledgee=operation.to)
            case "enforce":
                values.update(holder=signer)
            case "split":
                parts = tuple(itertools.islice(receipt_ids, len(operation.quantities)))
                values.update(parts=parts, part_quantities=operation.quantities)
            case "issue":
                values.update(receipt=next(receipt_ids), version=0)
                names = ("holder", "pledgee", "site", "commodity", "quantity", "unit")
                values.update({name: getattr(operation, name) for name in names})
            case "open_account":
                values.update(account=next(account_ids))
        if values.get("pledgee") is not None:
            values.update(reference=reference)
        cursor = get_first_cursor(block.height)
        changes.append(
            Change(cursor, block.height, block.timestamp_ms, result.request_id, signer, **values)
        )
    return changes


def list_changed_receipts(previous: Receipt, change: Change) -> list[Receipt]:
    """Returns the records after `change`: that of its receipt, and those of its parts.

    `previous` supplies the immutable fields, and the holder after a release.
    """
    unchanged_holder = previous.holder if change.kind == "release" else change.signer
    changed = replace(
        previous,
        id=previous.id if change.receipt is None else change.receipt,
        holder=unchanged_holder if change.holder is None else change.holder,
        pledgee=change.pledgee,
        version=change.version or 0,
        status="active",
    )
    parts = [
        replace(changed, id=part, quantity=quantity, version=0)
        for part, quantity in zip(change.parts, change.part_quantities, strict=False)
    ]
    if change.kind in ("split", "cancel"):
        changed = replace(changed, status="split" if change.kind == "split" else "cancelled")
    return [changed, *parts]
