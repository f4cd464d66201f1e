"""The version that a receipt had when a call began, from the ages that members sign.

No block time counts, so no leader can backdate a change; see `docs/protocol/clients.md`.
"""

import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple, TypeVar

from vidalia.batcher import Batcher
from vidalia.codec import U32_CODEC, U64_CODEC, BooleanCodec, raise_malformed
from vidalia.committee import Committee
from vidalia.errors import UnavailableError
from vidalia.failover.driver import Call, Exchange, UnconfirmedError, get_monotonic_ms
from vidalia.json_text import get_field, parse_bulk_json
from vidalia.operator_pool import OperatorPool
from vidalia.versions import MAX_PAGE_RECEIPTS, fetch_version

T = TypeVar("T")

_FIRST_ROUND_MS = 3_000
"""Only the first round waits for a quorum. Each later one asks all again, for twice as long."""


@dataclass(frozen=True)
class Age:
    version: int
    age_ms: int
    is_exact: bool


class _Report(NamedTuple):
    version: int
    kind: Literal["old", "new", "uncertain"]
    """Whether the member had `version` before the call."""


class VersionQuery:
    """The reports about `receipt` for a call that begins with the creation of this object."""

    def __init__(self, receipt: int) -> None:
        self.receipt = receipt
        self._started_at_s, self._started_at_unix_s = time.monotonic(), time.time()
        self._reports: dict[str, _Report] = {}
        self.round_count, self.last_error = 0, ""
        self.is_decided = False
        self.prior_version: int | None = None
        """None if the receipt has changed since the call began, or is unknown."""

    def classify_age(self, call: Call, age: Age | None) -> _Report:
        # The monotonic clock stands still while the device is suspended.
        elapsed_s = time.monotonic() - self._started_at_s
        suspended_s = max(time.time() - self._started_at_unix_s - elapsed_s, 0)
        sent_ms = math.floor(1_000 * (call.sent_at_s - self._started_at_s))
        received_ms = math.ceil(1_000 * (call.received_at_s - self._started_at_s + suspended_s))
        if age is None or (age.is_exact and age.age_ms < sent_ms):
            return _Report(age.version if age else 0, "new")
        return _Report(age.version, "old" if age.age_ms >= received_ms else "uncertain")

    def add_report(self, call: Call, age: Age | None) -> None:
        report, known = self.classify_age(call, age), self._reports.get(call.source)
        if report.kind != "uncertain" or not known or known.version != report.version:
            self._reports[call.source] = report

    def try_decide(self, committee: Committee) -> None:
        needs_quorum = self.round_count == 0
        # Reports outlast a round, and the faulty members of two committees must not add up.
        members, count = {key.hex() for key in committee.identity_keys}, committee.agreement_count
        reports = [report for member, report in self._reports.items() if member in members]
        if self.is_decided or len(reports) < (committee.quorum if needs_quorum else count):
            return
        old_versions = sorted(version for version, kind in reports if kind == "old")
        prior = old_versions[-count] if len(old_versions) >= count else -1
        agreeing_count = sum(kind == "new" or version <= prior for version, kind in reports)
        if agreeing_count >= committee.quorum or (
            not needs_quorum and prior >= 0 and len(reports) - agreeing_count < count
        ):
            self.prior_version, self.is_decided = prior if prior >= 0 else None, True


def _parse_ages(response: object, count: int) -> list[Age | None]:
    if not isinstance(entries := get_field(response, "ages"), list) or len(entries) != count:
        raise_malformed("ages", f"{count} entries")
    return [
        None
        if entry is None
        else Age(
            U32_CODEC.parse_value(get_field(entry, "version"), "version"),
            U64_CODEC.parse_value(get_field(entry, "age_ms"), "age_ms"),
            BooleanCodec().parse_value(get_field(entry, "is_exact"), "is_exact"),
        )
        for entry in entries
    ]


def _build_ages_exchange(
    queries: Sequence[VersionQuery], accept_response: Callable[[object, Call], T], deadline_ms: int
) -> Exchange[T]:
    return Exchange(
        "/v1/receipts/ages",
        accept_response,
        lambda _: {"receipts": [query.receipt for query in queries]},
        deadline_ms=deadline_ms,
        parse_body=parse_bulk_json,
    )


class PriorVersionReader:
    def __init__(self, pool: OperatorPool) -> None:
        self._pool = pool
        self._batcher = Batcher[tuple[VersionQuery, int], None](
            lambda items: items[:MAX_PAGE_RECEIPTS], self._run_round, pool.timeout_s
        )
        self._statements = Batcher[VersionQuery, _Report | None](
            lambda queries: queries[:MAX_PAGE_RECEIPTS], self._fetch_statements, pool.timeout_s
        )

    def fetch_stated_version(self, query: VersionQuery) -> _Report:
        """Returns one operator's unsigned report. Concurrent calls share pages.

        Raises `RefusedError` for an unknown receipt.
        """
        report = self._statements.run_item(query)
        return report or _Report(fetch_version(self._pool, query.receipt), "uncertain")

    def fetch_prior_version(self, query: VersionQuery) -> int | None:
        """Concurrent calls share pages. Raises `RefusedError` or `UnavailableError`."""
        deadline_ms = self._pool.compute_deadline_ms()
        try:
            while not query.is_decided:
                if get_monotonic_ms() >= deadline_ms:
                    raise UnavailableError(query.last_error)
                self._batcher.run_item((query, deadline_ms))
        except UnavailableError as error:
            raise UnavailableError(
                f"nothing changed: receipt {query.receipt} may have changed after the call began; "
                f"check its holder: {error}"
            ) from None
        return query.prior_version

    def _fetch_statements(
        self, queries: list[VersionQuery], deadline_ms: int
    ) -> list[_Report | None]:
        def accept_response(response: object, call: Call) -> list[_Report | None]:
            pairs = zip(queries, _parse_ages(response, len(queries)), strict=True)
            return [query.classify_age(call, age) if age else None for query, age in pairs]

        return self._pool.run_exchange(_build_ages_exchange(queries, accept_response, deadline_ms))

    def _run_round(self, items: list[tuple[VersionQuery, int]], _: int) -> list[None]:
        """Each item has the deadline of its query."""
        queries, deadline_ms = [query for query, _ in items], max(item[1] for item in items)
        committee = self._pool.fetch_committee(deadline_ms)

        def accept_response(response: object, call: Call) -> None:
            for query, age in zip(queries, _parse_ages(response, len(queries)), strict=True):
                query.add_report(call, age)
                query.try_decide(committee)
            if not all(query.is_decided for query in queries):
                raise UnconfirmedError("too few members date the version before the call")

        round_ms = _FIRST_ROUND_MS << min(query.round_count for query in queries)
        round_deadline_ms = min(deadline_ms, get_monotonic_ms() + round_ms)
        exchange = _build_ages_exchange(queries, accept_response, round_deadline_ms)
        try:
            self._pool.run_exchange(replace(exchange, committee=committee, needs_agreement=True))
        except UnavailableError as error:
            for query in queries:
                query.round_count, query.last_error = query.round_count + 1, str(error)
                query.try_decide(committee)
        return [None] * len(queries)
