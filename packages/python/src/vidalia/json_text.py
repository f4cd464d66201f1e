"""JSON text without duplicate fields or alternative spellings of integers."""

import codecs
import json
import math
from dataclasses import dataclass, is_dataclass
from typing import Any

from vidalia.errors import VerifyError

MAX_DOCUMENT_BYTES = 256 * 1024
"""Several times the largest receipt proof."""
MAX_LARGE_DOCUMENT_BYTES = 2 << 30
"""The limit of a request, title, batch or portfolio proof."""
MAX_RESPONSE_BYTES = 8 << 20
"""Holds a batch proof with the longest terms."""


@dataclass(frozen=True)
class Variant:
    """A value of an enumeration with fields, such as an operation. In JSON: `{name: value}`."""

    name: str
    value: Any


def _build_object(fields: list[tuple[str, object]]) -> dict[str, object]:
    result: dict[str, object] = {}
    for name, value in fields:
        if name in result:
            raise ValueError(f"duplicate field {name!r}")
        result[name] = value
    return result


def _parse_integer(text: str) -> float:
    """No format has a negative integer, so `-0` becomes NaN, which no codec accepts."""
    return math.nan if text.startswith("-") else int(text)


def parse_json(text: str | bytes, max_bytes: int = MAX_DOCUMENT_BYTES) -> object:
    """Parses UTF-8 JSON, which may begin with a byte-order mark."""
    try:
        data = (text.encode() if isinstance(text, str) else text).removeprefix(codecs.BOM_UTF8)
        if len(data) > max_bytes:
            raise ValueError(f"expected at most {max_bytes} bytes, got {len(data)}")
        return json.loads(data.decode(), object_pairs_hook=_build_object, parse_int=_parse_integer)
    except (ValueError, RecursionError) as error:
        raise VerifyError("malformed", f"malformed JSON: {error}") from None


def parse_response_json(data: bytes) -> object:
    return parse_json(data, MAX_RESPONSE_BYTES)


def parse_bulk_json(data: bytes) -> object:
    """A faster `parse_json` for a response whose text no other program reads.

    The last of duplicate fields counts.
    """
    return json.loads(data.decode())


def _convert_value(value: object) -> object:
    if isinstance(value, bytes):
        return value.hex()
    if isinstance(value, Variant):
        return {value.name: value.value}
    if is_dataclass(value) and not isinstance(value, type):
        return vars(value)
    raise TypeError(f"cannot format {type(value).__name__} as JSON")


def format_json(value: object) -> str:
    """Returns the JSON text of a checkpoint, proof or acknowledgment."""
    return json.dumps(value, default=_convert_value)


def get_field(value: object, name: str) -> object:
    """Returns the field `name` of `value`, or None if it is absent or `value` is no object."""
    return value.get(name) if isinstance(value, dict) else None
