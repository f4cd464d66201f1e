"""The record file: xz-compressed JSON Lines with a header, HTTP exchanges and a trailer."""

import json
import lzma
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TextIO

from .protocol import Json

FORMAT_VERSION = 1
Route = Literal["submit", "result", "proof", "block_proof", "checkpoint", "status", "block"]


@dataclass
class Header:
    group_public_key: str
    operator_urls: list[str]
    format_version: int = FORMAT_VERSION


@dataclass
class Exchange:
    """One HTTP call. If `http_status` is 0, `response` names the transport error."""

    route: Route
    parameters: dict[str, Json]
    operator: int
    http_status: int
    response: dict[str, Json]
    sent_ms: int
    duration_ms: int

    @property
    def received_ms(self) -> int:
        return self.sent_ms + self.duration_ms


@dataclass
class Trailer:
    """Writes ran from `start_ms` to `audit_start_ms`; later exchanges are the final audit."""

    registry_id: str
    start_ms: int
    audit_start_ms: int


@dataclass
class Record:
    header: Header
    exchanges: list[Exchange]
    trailer: Trailer


def write_entry(output: TextIO, entry: Header | Exchange | Trailer) -> None:
    output.write(json.dumps(vars(entry), separators=(",", ":")) + "\n")


def read_record(path: Path) -> Record:
    try:
        with lzma.open(path, "rt") as lines:
            header, *exchanges, trailer = map(json.loads, lines)
        if (version := header["format_version"]) != FORMAT_VERSION:
            raise ValueError(f"expected format_version {FORMAT_VERSION}, actual {version}")
        return Record(
            Header(**header), [Exchange(**entry) for entry in exchanges], Trailer(**trailer)
        )
    except (EOFError, KeyError, TypeError, ValueError, lzma.LZMAError) as error:
        raise ValueError(f"{path} is not a complete record: {error}") from error
