"""JSON text without duplicate fields or alternative spellings of integers."""

import json
import math
from dataclasses import asdict, is_dataclass

from vidalia.errors import VerifyError

MAX_DOCUMENT_BYTES = 256 * 1024
"""Largest document: several times the largest proof."""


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


def parse_json(text: str | bytes) -> object:
    """Parses UTF-8 JSON."""
    try:
        data = text.encode() if isinstance(text, str) else text
        if len(data) > MAX_DOCUMENT_BYTES:
            raise ValueError(f"expected at most {MAX_DOCUMENT_BYTES} bytes, got {len(data)}")
        return json.loads(data.decode(), object_pairs_hook=_build_object, parse_int=_parse_integer)
    except (ValueError, RecursionError) as error:
        raise VerifyError("malformed", f"malformed JSON: {error}") from None


def parse_bulk_json(data: bytes) -> object:
    """A faster `parse_json` for a response whose text no other program reads.

    The last of duplicate fields counts.
    """
    return json.loads(data.decode())


def _convert_value(value: object) -> object:
    if isinstance(value, bytes):
        return value.hex()
    if is_dataclass(value) and not isinstance(value, type):
        return asdict(value)
    raise TypeError(f"cannot format {type(value).__name__} as JSON")


def format_json(value: object) -> str:
    """Returns the JSON text of a checkpoint, proof or acknowledgment."""
    return json.dumps(value, default=_convert_value)


def get_field(value: object, name: str) -> object:
    """Returns the field `name` of `value`, or None if it is absent or `value` is no object."""
    return value.get(name) if isinstance(value, dict) else None
