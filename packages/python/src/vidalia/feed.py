"""Reads of the change feed. More operators than can be faulty state the digest of each page."""

import copy
from collections.abc import Iterable
from dataclasses import replace
from hashlib import sha256
from weakref import WeakKeyDictionary

from vidalia.changes import Change, get_cursor_height, get_first_cursor, parse_change
from vidalia.codec import HASH_CODEC, U32_CODEC, U64_CODEC, BooleanCodec, raise_malformed
from vidalia.errors import RefusedError
from vidalia.failover.driver import Call, Exchange, UnconfirmedError
from vidalia.fork import ProcessLock
from vidalia.formats import AccountProof
from vidalia.json_text import get_field, parse_response_json
from vidalia.operator_pool import OperatorPool
from vidalia.tracker import AccountTracker, ChangePage
from vidalia.transport import WAIT_MS

DEFAULT_PAGE_LENGTH = 1_000
_MAX_PLEDGEES = 256
_MAX_SCANNED_HEIGHTS = 8_192
"""The range of a page after operators have refused a longer one."""
_TRACKER_LOCKS: WeakKeyDictionary[AccountTracker, ProcessLock] = WeakKeyDictionary()
"""Kept outside the trackers, so that those can be copied and pickled."""


def build_feed_path(
    cursor: int, limit: int, account: int | None, released_by: Iterable[int]
) -> str:
    cursor, limit = U64_CODEC.parse_value(cursor, "cursor"), U32_CODEC.parse_value(limit, "limit")
    path = f"/v1/changes?cursor={cursor}&limit={limit}"
    if account is None:
        return path
    pledgees = ",".join(str(U32_CODEC.parse_value(value, "released_by")) for value in released_by)
    return f"{path}&account={U32_CODEC.parse_value(account, 'account')}&released_by={pledgees}"


def _build_tracker_path(tracker: AccountTracker, limit: int, pledgees: list[int]) -> str:
    # The whole feed has the releases of any number of pledgees.
    account = tracker.account if len(pledgees) <= _MAX_PLEDGEES else None
    return build_feed_path(tracker.cursor, limit, account, pledgees)


def _format_cursor_period(period: int | None) -> str:
    return (
        "" if period is None else f"&cursor_period={U64_CODEC.parse_value(period, 'cursor_period')}"
    )


def parse_change_page(value: object) -> ChangePage:
    if not isinstance(changes := get_field(value, "changes"), list):
        raise_malformed("changes", "an array")
    return ChangePage(
        tuple(map(parse_change, changes)),
        U64_CODEC.parse_value(get_field(value, "next_cursor"), "next_cursor"),
        BooleanCodec().parse_value(get_field(value, "has_more"), "has_more"),
    )


def fetch_change_page(pool: OperatorPool, path: str, cursor: int, last_height: int) -> ChangePage:
    """Returns the page at `path`, which starts at `cursor`."""
    first_height, end_height = get_cursor_height(cursor), last_height
    while True:
        span = end_height - first_height
        try:
            page = _fetch_agreed_page(pool, path, cursor, end_height)
        except RefusedError as error:
            # An operator without the index scans only a limited range for an account.
            if span <= (0 if error.code == "disabled" else _MAX_SCANNED_HEIGHTS):
                raise
            end_height = first_height + min(span // 2, _MAX_SCANNED_HEIGHTS)
        else:
            return replace(page, has_more=page.has_more or end_height < last_height)


def fetch_page_since(
    pool: OperatorPool,
    path: str,
    start: tuple[int, int | None],
    proof: AccountProof,
) -> ChangePage:
    """Returns the page at `path` up to `proof`. `start` is its cursor with that cursor's period."""
    cursor, period = start
    page = fetch_change_page(pool, path + _format_cursor_period(period), cursor, proof.state.height)
    return replace(page, cursor_period=proof.checkpoint.period)


def _fetch_agreed_page(pool: OperatorPool, path: str, cursor: int, last_height: int) -> ChangePage:
    path += f"&last_height={last_height}"
    digest = pool.fetch_agreed_value(
        f"{path}&digest=true",
        lambda response: HASH_CODEC.parse_value(get_field(response, "digest"), "digest"),
    )

    def accept_response(content: object, _: Call) -> ChangePage:
        if not isinstance(content, bytes) or sha256(content).digest() != digest:
            raise UnconfirmedError(f"expected a page with digest {digest.hex()}")
        page = parse_change_page(parse_response_json(content))
        min_cursor = cursor + 1 if page.has_more else get_first_cursor(last_height + 1)
        if page.next_cursor < min_cursor or any(change.cursor < cursor for change in page.changes):
            raise_malformed("page", f"the changes from cursor {cursor} up to height {last_height}")
        return page

    # With the committee, the call reaches the members that signed the digest.
    exchange = Exchange(path, accept_response, needs_optional_data=True, parse_body=bytes)
    return pool.run_signed_read(
        pool.compute_deadline_ms(),
        lambda committee: pool.run_exchange(replace(exchange, committee=committee)),
    )


def wait_for_change(pool: OperatorPool, tracker: AccountTracker) -> None:
    """A long poll. It decides only when to read, so any answer or failure ends it."""
    path = _build_tracker_path(tracker, 1, tracker.list_pledgees())
    path += _format_cursor_period(tracker.cursor_period)
    pool.listed.wait_for_any_response(f"{path}&wait_ms={WAIT_MS}")


def fetch_suspended_sites(
    pool: OperatorPool, period: int, start: int | None, end: int
) -> tuple[frozenset[int], frozenset[int]]:
    """Returns the sites that are suspended at `period`, and the recently suspended ones.

    The last suspension of the latter began after period `start`, and by period `end`.
    """

    def parse_sites(response: object) -> tuple[frozenset[int], frozenset[int]]:
        sites, suspensions = get_field(response, "sites"), get_field(response, "suspensions") or []
        if not isinstance(sites, list) or not isinstance(suspensions, list):
            raise_malformed("sites and suspensions", "arrays")
        recent_sites = (
            U32_CODEC.parse_value(get_field(entry, "site"), "site")
            for entry in suspensions
            if start is not None
            and start < U64_CODEC.parse_value(get_field(entry, "period"), "period") <= end
        )
        suspended_sites = (U32_CODEC.parse_value(site, "site") for site in sites)
        return frozenset(suspended_sites), frozenset(recent_sites)

    path = f"/v1/sites/suspended?period={period}&wait_ms={WAIT_MS}"
    return pool.fetch_agreed_value(path, parse_sites)


def get_tracker_lock(tracker: AccountTracker) -> ProcessLock:
    """Returns the lock to hold from reading the cursor of `tracker` until writing it."""
    return _TRACKER_LOCKS.setdefault(tracker, ProcessLock())


def advance_tracker(
    pool: OperatorPool, tracker: AccountTracker, proof: AccountProof
) -> list[Change]:
    """Applies and returns the changes up to `proof`. An error leaves `tracker` unchanged."""
    last_height, pledgees = proof.state.height, tracker.list_pledgees()
    if get_cursor_height(tracker.cursor) > last_height + 1:
        # The operators refuse such a cursor if it is of lost blocks.
        path = _build_tracker_path(tracker, 1, pledgees)
        fetch_page_since(pool, path, (tracker.cursor, tracker.cursor_period), proof)
    advanced, changes = copy.copy(tracker), []
    advanced.receipts, advanced.gaps = dict(tracker.receipts), set(tracker.gaps)
    while advanced.cursor < get_first_cursor(last_height + 1):
        path = _build_tracker_path(advanced, DEFAULT_PAGE_LENGTH, pledgees)
        page = fetch_page_since(pool, path, (advanced.cursor, advanced.cursor_period), proof)
        changes += advanced.apply_page(page, pledgees)
        # Former pledgees stay if all fit, so that another pledge to one does not end a page.
        pledgees = sorted({*pledgees, *advanced.list_pledgees()})
        if len(pledgees) > _MAX_PLEDGEES:
            pledgees = advanced.list_pledgees()
    vars(tracker).update(vars(advanced))
    return changes
