"""The version of the pledge that existed when a release or an enforcement began.

Concurrent calls share every read; see `docs/protocol/clients.md`.
"""

import math
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Literal

from vidalia.batcher import Batcher
from vidalia.changes import get_first_cursor
from vidalia.clock import DeviceClock
from vidalia.document_reader import DocumentReader
from vidalia.errors import RefusedError, UnavailableError
from vidalia.executor import ThreadExecutor
from vidalia.expectation import get_period
from vidalia.failover.driver import OperatorPool, get_monotonic_ms
from vidalia.feed import DEFAULT_PAGE_LENGTH, build_feed_path, fetch_change_page
from vidalia.formats import Acknowledgment, Receipt
from vidalia.freshness import MAX_LIVE_READ_S
from vidalia.history_formats import BatchProof
from vidalia.roster import Roster
from vidalia.verifier import Verifier
from vidalia.versions import fetch_earlier_records, fetch_max_versions, index_receipts

_MAX_PAGE_CALLS = 256
"""Most receipts of one batch proof."""
_UNPLEDGED_VERSION = 2**32 - 1
"""No pledge gives a receipt this version, so the ledger rejects a release that names it."""
_MAX_TITLE_COUNT = 16
"""One pass over the feed dates more pledges to one account faster than their titles do."""
_MAX_THREADS = 32
_RANGE_READ_COUNT = 3
"""The timeouts for which a call waits for its range: of the quorum, checkpoint and proof."""
_UNDATED_MESSAGE = "nothing changed: the pledge may be newer than the call; check its holder"

_Resolution = int | Literal["changed", "undated"]


@dataclass(frozen=True)
class PledgeCall:
    id: int
    account: int
    started_at_ms: int
    """A time of `get_monotonic_ms`."""


@dataclass(frozen=True)
class VersionRange:
    version: int = _UNPLEDGED_VERSION
    """The version of the first request."""
    max_version: float = math.inf
    """Every later version is newer than the call."""


@dataclass(frozen=True)
class _Conflict:
    call: PledgeCall
    max_version: float
    period: int
    leader_ms: int
    """The start of the call by the leader's clock, or earlier."""


class PledgeReader:
    def __init__(
        self,
        pool: OperatorPool,
        verifier: Verifier,
        clock: DeviceClock,
        documents: DocumentReader,
        roster: Roster,
    ) -> None:
        self._pool, self._verifier, self._clock = pool, verifier, clock
        self._documents, self._roster = documents, roster
        self._calls = Batcher[PledgeCall, VersionRange](
            lambda calls: calls[:_MAX_PAGE_CALLS],
            self._fetch_ranges,
            _RANGE_READ_COUNT * pool.timeout_s,
        )
        self._conflicts = Batcher[_Conflict, _Resolution](
            list,
            lambda conflicts, _: self._resolve_conflicts(conflicts),
            pool.timeout_s + MAX_LIVE_READ_S,
        )

    def fetch_range(self, call: PledgeCall) -> VersionRange:
        with suppress(UnavailableError):
            return self._calls.run_item(call)
        return VersionRange()

    def find_unchanged_version(
        self, call: PledgeCall, versions: VersionRange, conflict: Acknowledgment
    ) -> int | None:
        """Returns the version to sign after `conflict`, or None if the receipt has changed."""
        if versions.max_version == versions.version != _UNPLEDGED_VERSION:
            return None
        timestamp_ms = conflict.block.record.timestamp_ms
        leader_ms = timestamp_ms - (get_monotonic_ms() - call.started_at_ms)
        try:
            result = self._conflicts.run_item(
                _Conflict(call, versions.max_version, get_period(timestamp_ms), leader_ms)
            )
        except (RefusedError, UnavailableError) as error:
            # The first request named an earlier version, so its conflict proves no change.
            raise UnavailableError(_UNDATED_MESSAGE) from error
        if result == "undated":
            raise UnavailableError(_UNDATED_MESSAGE)
        return None if result == "changed" else result

    def _fetch_ranges(self, calls: list[PledgeCall], deadline_ms: int) -> list[VersionRange]:
        ids, started_at_ms = [call.id for call in calls], min(call.started_at_ms for call in calls)
        timeout_s = (deadline_ms - get_monotonic_ms()) / 1_000 - self._pool.timeout_s
        max_versions = fetch_max_versions(self._pool, ids, timeout_s)
        earlier = fetch_earlier_records(self._pool, self._verifier, ids, started_at_ms)
        return [
            VersionRange(
                earlier[call.id].version if call.id in earlier else _UNPLEDGED_VERSION,
                max_versions.get(call.id, math.inf),
            )
            for call in calls
        ]

    def _resolve_conflicts(self, conflicts: list[_Conflict]) -> list[_Resolution]:
        calls, has_quorum = [conflict.call for conflict in conflicts], False
        with suppress(RefusedError, UnavailableError):
            self._clock.fetch_operator_time(0, min(self._pool.timeout_s, MAX_LIVE_READ_S))
            has_quorum = True
        period = max(conflict.period for conflict in conflicts)
        current = self._documents.fetch_batch_proof([call.id for call in calls], period)
        start_times_ms = [
            max(self._clock.get_reached_time_ms(conflict.call.started_at_ms), conflict.leader_ms)
            for conflict in conflicts
        ]
        earlier_period, records = get_period(min(start_times_ms)) - 1, index_receipts(current)
        counts = Counter(call.account for call in calls)

        def fetch_time(call: PledgeCall) -> int | None:
            if has_quorum and counts[call.account] > _MAX_TITLE_COUNT:
                return None
            return self._fetch_proved_time(records[call.id], earlier_period, period)

        with ThreadExecutor(_MAX_THREADS) as executor:
            times_ms = dict(zip(calls, executor.map(fetch_time, calls), strict=True))
            # Unlike a title, the feed needs no index, but it needs a quorum.
            accounts = {call.account for call in calls if times_ms[call] is None}
            fetch_feed = partial(self._fetch_feed_times, earlier_period, current)
            feeds = dict(zip(accounts, executor.map(fetch_feed, accounts), strict=True))

        def resolve_conflict(conflict: _Conflict, start_ms: int) -> _Resolution:
            call, record = conflict.call, records[conflict.call.id]
            if record.version > conflict.max_version or record.pledgee != call.account:
                return "changed"
            if (time_ms := times_ms[call]) is None:
                if (feed := feeds[call.account]) is None:
                    return "undated"
                time_ms = feed.get(call.id, 0)
            if time_ms <= start_ms:
                return record.version
            return "changed" if has_quorum else "undated"

        return list(map(resolve_conflict, conflicts, start_times_ms))

    def _fetch_proved_time(self, record: Receipt, earlier_period: int, period: int) -> int | None:
        """Returns the block time of `record`, which is of `period`, or 0 if it is earlier."""
        with suppress(RefusedError, UnavailableError):
            earlier = self._documents.fetch_batch_proof([record.id], earlier_period)
            if index_receipts(earlier)[record.id] == record:
                return 0
        with suppress(RefusedError, UnavailableError):
            times_ms = self._documents.fetch_change_times(record.id, period)
            return times_ms[-1] if times_ms else None
        return None

    def _fetch_feed_times(
        self, period: int, current: BatchProof, account: int
    ) -> dict[int, int] | None:
        """Returns the block time of each pledge to `account` after `period` and up to `current`."""
        with suppress(RefusedError, UnavailableError):
            cursor = get_first_cursor(self._documents.fetch_height(period) + 1)
            times_ms, has_more = dict[int, int](), True
            while has_more:
                path = build_feed_path(cursor, DEFAULT_PAGE_LENGTH, account, ())
                page = fetch_change_page(
                    self._pool, self._roster, path, cursor, current.state.height
                )
                for change in page.changes:
                    if change.receipt is not None and change.pledgee == account:
                        times_ms[change.receipt] = change.timestamp_ms
                cursor, has_more = page.next_cursor, page.has_more
            return times_ms
        return None
