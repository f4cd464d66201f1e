"""Codecs, derived from annotations, that validate a JSON value and produce its Borsh encoding.

The methods for columns process one field of many values in the loops of built-in functions, which
is several times as fast as a call for each value.
"""

import functools
import re
import typing
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import repeat
from operator import attrgetter, itemgetter
from typing import Annotated, Any, Literal, NoReturn, Protocol, TypeAlias, TypeVar, cast

from vidalia.errors import VerifyError
from vidalia.json_text import parse_json

T = TypeVar("T")

_MIN_COLUMN_LENGTH = 4

JsonInput: TypeAlias = str | bytes | Mapping[str, object]
"""JSON text, its UTF-8 bytes, or an already parsed object."""


class Codec(Protocol):
    def parse_value(self, value: object, path: str) -> object:
        """Returns the typed form of the JSON `value`. `path` names it in errors."""

    def encode_value(self, value: Any) -> bytes:  # noqa: ANN401
        """Returns the encoding of a value that `parse_value` can return."""

    def parse_column(self, values: Sequence[Any]) -> Sequence[object]:
        """Like `parse_value` for each of `values`, with an error that names no path."""
        return list(map(self.parse_value, values, repeat("")))

    def encode_column(self, values: Sequence[Any]) -> Iterable[bytes]:
        return map(self.encode_value, values)


def raise_malformed(path: str, expected: str) -> NoReturn:
    raise VerifyError("malformed", f"{path}: expected {expected}")


def require_object(value: object) -> Mapping[str, object]:
    """Returns `value` if it is an object. A string from an operator must not be parsed again."""
    return value if isinstance(value, dict) else raise_malformed("response", "an object")


def _encode_length(length: int) -> bytes:
    return length.to_bytes(4, "little")


@dataclass(frozen=True)
class IntegerCodec(Codec):
    byte_count: int

    def parse_value(self, value: object, path: str) -> int:
        if isinstance(value, bool) or not isinstance(value, int) or value >> 8 * self.byte_count:
            raise_malformed(path, f"an integer from 0 to {256**self.byte_count - 1}")
        return value

    def encode_value(self, value: int) -> bytes:
        return value.to_bytes(self.byte_count, "little")

    def parse_column(self, values: Sequence[Any]) -> Sequence[object]:
        if set(map(type, values)) != {int}:
            return super().parse_column(values)
        super().parse_column([min(values), max(values)])
        return values

    def encode_column(self, values: Sequence[int]) -> Iterable[bytes]:
        return [value.to_bytes(self.byte_count, "little") for value in values]


@dataclass(frozen=True)
class HexCodec(Codec):
    """A byte string in lowercase hex. Without `byte_count` it has a length prefix."""

    byte_count: int | None = None

    def parse_value(self, value: object, path: str) -> bytes:
        try:
            data = bytes.fromhex(cast(str, value))
            if data.hex() == value and self.byte_count in (len(data), None):
                return data
        except (TypeError, ValueError):
            pass
        raise_malformed(path, f"{self.byte_count or 'whole'} bytes in lowercase hex")

    def encode_value(self, value: bytes) -> bytes:
        return _encode_length(len(value)) + value if self.byte_count is None else value

    def parse_column(self, values: Sequence[Any]) -> Sequence[object]:
        with suppress(TypeError, ValueError):
            column = list(map(bytes.fromhex, values))
            has_length = self.byte_count is None or set(map(len, column)) == {self.byte_count}
            if has_length and list(map(bytes.hex, column)) == values:
                return column
        return super().parse_column(values)


class BooleanCodec(Codec):
    def parse_value(self, value: object, path: str) -> bool:
        return value if isinstance(value, bool) else raise_malformed(path, "true or false")

    def encode_value(self, value: int) -> bytes:
        return bytes([value])


class TextCodec(Codec):
    def parse_value(self, value: object, path: str) -> str:
        if not isinstance(value, str) or re.search(r"[\ud800-\udfff]", value):
            raise_malformed(path, "a Unicode string")
        return value

    def encode_value(self, value: str) -> bytes:
        return HexCodec().encode_value(value.encode())


@dataclass(frozen=True)
class EnumCodec(Codec):
    names: tuple[str, ...]

    def parse_value(self, value: object, path: str) -> object:
        if value not in self.names:
            raise_malformed(path, f"one of {', '.join(self.names)}")
        return value

    def encode_value(self, value: str) -> bytes:
        return bytes([self.names.index(value)])

    def encode_column(self, values: Sequence[str]) -> Iterable[bytes]:
        return map({name: self.encode_value(name) for name in self.names}.__getitem__, values)


@dataclass(frozen=True)
class OptionCodec(Codec):
    codec: Codec

    def parse_value(self, value: object, path: str) -> object:
        return None if value is None else self.codec.parse_value(value, path)

    def encode_value(self, value: object) -> bytes:
        return b"\0" if value is None else b"\1" + self.codec.encode_value(value)


@dataclass(frozen=True)
class ListCodec(Codec):
    codec: Codec

    def parse_value(self, value: object, path: str) -> tuple[object, ...]:
        if not isinstance(value, list):
            raise_malformed(path, "an array")
        if len(value) >= _MIN_COLUMN_LENGTH:
            with suppress(VerifyError):
                return tuple(self.codec.parse_column(value))
        return tuple(
            self.codec.parse_value(item, f"{path}[{index}]") for index, item in enumerate(value)
        )

    def encode_value(self, value: tuple[object, ...]) -> bytes:
        return _encode_length(len(value)) + b"".join(map(self.codec.encode_value, value))


class StructCodec(Codec):
    """An object with exactly the fields of a dataclass, encoded in their order."""

    def __init__(self, struct_type: type) -> None:
        annotations = typing.get_type_hints(struct_type, include_extras=True)
        self._struct_type = struct_type
        self._codecs = {name: derive_codec(annotation) for name, annotation in annotations.items()}

    def parse_value(self, value: object, path: str) -> object:
        if not isinstance(value, (dict, Mapping)) or value.keys() != self._codecs.keys():
            raise_malformed(path, f"an object with exactly the fields {', '.join(self._codecs)}")
        codecs = self._codecs.items()
        fields = [codec.parse_value(value[name], f"{path}.{name}") for name, codec in codecs]
        return self._struct_type(*fields)

    def encode_value(self, value: object) -> bytes:
        codecs = self._codecs.items()
        return b"".join([codec.encode_value(getattr(value, name)) for name, codec in codecs])

    def parse_column(self, values: Sequence[Any]) -> Sequence[object]:
        if set(map(type, values)) == {dict} and set(map(len, values)) == {len(self._codecs)}:
            with suppress(KeyError):
                columns = [
                    codec.parse_column(list(map(itemgetter(name), values)))
                    for name, codec in self._codecs.items()
                ]
                return list(map(self._struct_type, *columns))
        return super().parse_column(values)

    def encode_column(self, values: Sequence[object]) -> Iterable[bytes]:
        columns = [
            codec.encode_column(list(map(attrgetter(name), values)))
            for name, codec in self._codecs.items()
        ]
        return map(b"".join, zip(*columns, strict=True))


@functools.cache
def derive_codec(annotation: object) -> Codec:
    """Returns the codec of `Annotated[T, codec]`, a `Literal`, tuple, option or dataclass."""
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is Annotated:
        return cast(Codec, arguments[1])
    if origin is Literal:
        return EnumCodec(arguments)
    if origin is tuple:
        return ListCodec(derive_codec(arguments[0]))
    if type(None) in arguments:
        return OptionCodec(derive_codec(arguments[0]))
    return StructCodec(cast(type, annotation))


def parse_struct(struct_type: type[T], document: object, path: str) -> T:
    """Parses `document`, which is JSON text or a parsed JSON value, as `struct_type`."""
    value = parse_json(document) if isinstance(document, str | bytes) else document
    return cast(T, derive_codec(cast(object, struct_type)).parse_value(value, path))


def encode_struct(value: object) -> bytes:
    return derive_codec(cast(object, type(value))).encode_value(value)


def encode_structs(values: Sequence[object]) -> list[bytes]:
    """Returns the encoding of each of `values`, which have one type."""
    return list(derive_codec(cast(object, type(values[0]))).encode_column(values)) if values else []


U32_CODEC = IntegerCodec(4)
U64_CODEC = IntegerCodec(8)
HASH_CODEC = HexCodec(32)

U8: TypeAlias = Annotated[int, IntegerCodec(1)]
U16: TypeAlias = Annotated[int, IntegerCodec(2)]
U32: TypeAlias = Annotated[int, U32_CODEC]
U64: TypeAlias = Annotated[int, U64_CODEC]
Boolean: TypeAlias = Annotated[bool, BooleanCodec()]
Text: TypeAlias = Annotated[str, TextCodec()]
Bytes32: TypeAlias = Annotated[bytes, HASH_CODEC]
ByteString: TypeAlias = Annotated[bytes, HexCodec()]
