"""The outcome of a request according to the operators' history, without a proof."""

from dataclasses import dataclass
from typing import Literal

from vidalia.codec import U32, U64, U64_CODEC, parse_struct, require_object
from vidalia.errors import RefusedError
from vidalia.failover.driver import OperatorPool
from vidalia.formats import Acknowledgment, Outcome
from vidalia.json_text import get_field

_MAX_EXPIRY_MS = 60_000
"""Longest time between a block's timestamp and the expiry of a request that it executes."""


@dataclass(frozen=True)
class PastResult:
    outcome: Outcome
    height: U64
    timestamp_ms: U64
    first_receipt: U64 | None
    first_account: U32 | None


@dataclass(frozen=True)
class RequestLookup:
    outcome: Outcome | Literal["expired", "unknown"]
    """`expired`: it never executed and never will. `unknown`: it may have, or may still."""
    acknowledgment: Acknowledgment | None = None
    """The proof of `outcome`. Without one, more operators state `outcome` than can be faulty."""
    result: PastResult | None = None
    """What the history has about an executed request that has no `acknowledgment`."""


def _classify_history(history: object, expires_at_ms: int | None) -> RequestLookup:
    if (document := get_field(history, "result")) is not None:
        result = parse_struct(PastResult, require_object(document), "result")
        return RequestLookup(result.outcome, result=result)
    names = ["first_timestamp_ms", "last_timestamp_ms"]
    first_ms, last_ms = (U64_CODEC.parse_value(get_field(history, name), name) for name in names)
    is_searched = (
        expires_at_ms is not None and first_ms + _MAX_EXPIRY_MS <= expires_at_ms <= last_ms
    )
    return RequestLookup("expired" if is_searched else "unknown")


def search_history(
    pool: OperatorPool, request_id: bytes, expires_at_ms: int | None
) -> RequestLookup:
    try:
        return pool.fetch_agreed_value(
            f"/v1/requests/{request_id.hex()}/history",
            lambda history: _classify_history(history, expires_at_ms),
            # Faulty operators and one that has pruned its history must not hide what others know.
            lambda lookup: pool.quorum if lookup.outcome == "unknown" else pool.agreement_count,
        )
    except RefusedError:
        return RequestLookup("unknown")
