"""The outcome of a request: its acknowledgment, or else what the operators' history states."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, fields
from typing import Literal, TypeVar

from vidalia.codec import (
    U32,
    U64,
    parse_struct,
    require_object,
)
from vidalia.errors import RefusedError, UnavailableError
from vidalia.executor import ThreadExecutor
from vidalia.failover.driver import (
    Call,
    Exchange,
    PendingError,
    get_monotonic_ms,
)
from vidalia.formats import Acknowledgment, Outcome
from vidalia.json_text import get_field
from vidalia.operator_pool import OperatorPool
from vidalia.verifier import Verifier

T = TypeVar("T")

_MAX_LOOKUP_THREADS = 32
_ACKNOWLEDGMENT_TIME_SHARE = 0.75
"""The part of the timeout after which a lookup turns from acknowledgments to the history."""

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
    """The proof of `outcome`. Without one, more members sign `outcome` than can be faulty."""
    result: PastResult | None = None
    """What the history has about an executed request that has no `acknowledgment`."""


@dataclass(frozen=True)
class _RequestHistory:
    result: PastResult | None
    first_timestamp_ms: U64
    last_timestamp_ms: U64


def _parse_history(response: object) -> _RequestHistory:
    values = {field.name: get_field(response, field.name) for field in fields(_RequestHistory)}
    return parse_struct(_RequestHistory, values, "history")


def _classify_history(response: object, expires_at_ms: int | None) -> RequestLookup:
    history = _parse_history(response)
    if history.result is not None:
        return RequestLookup(history.result.outcome, result=history.result)
    first_ms, last_ms = history.first_timestamp_ms, history.last_timestamp_ms
    is_searched = (
        expires_at_ms is not None and first_ms + _MAX_EXPIRY_MS <= expires_at_ms <= last_ms
    )
    return RequestLookup("expired" if is_searched else "unknown")


def _map_indexes(run_item: Callable[[int], T], count: int) -> list[T]:
    if count <= 1:
        return list(map(run_item, range(count)))
    with ThreadExecutor(_MAX_LOOKUP_THREADS) as executor:
        return list(executor.map(run_item, range(count)))


@dataclass
class LookupOutage:
    """Is shared by the chunks of one call, of which each would otherwise add its own timeout."""

    error: UnavailableError | None = None
    """Set once no lookup of a chunk has had an answer."""


class RequestFinder:
    def __init__(self, pool: OperatorPool, verifier: Verifier) -> None:
        self._pool, self._verifier = pool, verifier

    def find_requests(
        self, requests: Sequence[tuple[bytes, int | None]], outage: LookupOutage | None = None
    ) -> list[RequestLookup | UnavailableError]:
        """Looks up pairs of a request id and its expiry, all within one timeout."""
        if outage and outage.error:
            return [outage.error] * len(requests)
        started_at_ms, timeout_ms = get_monotonic_ms(), 1_000 * self._pool.timeout_s
        first_deadline_ms = started_at_ms + int(_ACKNOWLEDGMENT_TIME_SHARE * timeout_ms)
        # All acknowledgments come first, so that no undecidable search delays one.
        acknowledged = _map_indexes(
            lambda index: self._find_acknowledgment(requests[index][0], first_deadline_ms),
            len(requests),
        )
        deadline_ms = started_at_ms + int(timeout_ms)
        lookups = _map_indexes(
            lambda index: (
                acknowledged[index] or self._search_history(*requests[index], deadline_ms)
            ),
            len(requests),
        )
        errors = [lookup for lookup in lookups if isinstance(lookup, UnavailableError)]
        if outage and errors and len(errors) == len(lookups):
            outage.error = errors[0]
        return lookups

    def _find_acknowledgment(self, request_id: bytes, deadline_ms: int) -> RequestLookup | None:
        def accept_response(response: object, _: Call) -> RequestLookup:
            if get_field(response, "status") == "pending":
                raise PendingError("the request is pending")
            document = require_object(get_field(response, "acknowledgment"))
            acknowledgment = self._verifier.verify_acknowledgment(document, request_id)
            return RequestLookup(acknowledgment.result.outcome, acknowledgment)

        path = f"/v1/requests/{request_id.hex()}"
        try:
            return self._pool.run_exchange(
                Exchange(path, accept_response, needs_optional_data=True, deadline_ms=deadline_ms)
            )
        except (RefusedError, UnavailableError):
            return None

    def _search_history(
        self, request_id: bytes, expires_at_ms: int | None, deadline_ms: int
    ) -> RequestLookup | UnavailableError:
        try:
            return self._pool.fetch_agreed_value(
                f"/v1/requests/{request_id.hex()}/history",
                lambda response: _classify_history(response, expires_at_ms),
                # Faulty operators and one that has pruned must not hide what others know.
                lambda lookup: lookup.outcome == "unknown",
                deadline_ms,
            )
        except RefusedError:
            return RequestLookup("unknown")
        except UnavailableError as error:
            return error
