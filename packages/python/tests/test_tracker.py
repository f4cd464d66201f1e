"""A tracker returns each change once."""

import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from hashlib import sha256
from threading import Barrier
from urllib.parse import parse_qs

import pytest

from mock_operators import (
    NOW_MS,
    PROOF,
    ClientFactory,
    Reply,
    Responder,
    Routes,
    build_refusal,
    report_time,
    select_script,
)
from mock_operators import provide_client_factory as provide_client_factory
from vectors import FEED_CASES, TEXTS
from vidalia import AccountTracker, Receipt, RefusedError, SiteChange, UnavailableError
from vidalia.codec import parse_struct

ACCOUNT_PROOF = json.loads(TEXTS["account"])
END_CURSOR = (ACCOUNT_PROOF["state"]["height"] + 1) << 20
PROOF_ROUTES: Routes = {"/v1/accounts/1/proof": [(200, TEXTS["account"])]}
PROOF_ROUTES.update(report_time(NOW_MS))


def test_return_change_once_from_overlapping_polls(create_client: ClientFactory) -> None:
    change = FEED_CASES[1]["page"]["changes"][0] | {"cursor": 0, "signer": 2, "holder": 1}
    page = json.dumps({"changes": [change], "next_cursor": END_CURSOR, "has_more": False})
    long_polls = Barrier(2)

    def answer_call(url: str, body: bytes) -> Reply:
        if not url.startswith("/v1/changes"):
            return select_script(PROOF_ROUTES, url, body)[0]
        if "wait_ms" in url:
            long_polls.wait()
        digest = json.dumps({"digest": sha256(page.encode()).hexdigest()})
        return 200, digest if "digest=true" in url else page

    client, tracker = create_client(answer_call), AccountTracker(1, 0, [])
    with ThreadPoolExecutor(2) as executor:
        results = executor.map(client.poll_account_changes, [tracker, tracker])
        assert sorted(map(len, results)) == [0, 1]


def test_refuse_portfolio_from_before_cursor(create_client: ClientFactory) -> None:
    tracker = AccountTracker(1, END_CURSOR + 1, [])
    with pytest.raises(UnavailableError, match=f"cursor {END_CURSOR + 1}"):
        create_client(build_feed_operator(lambda _: None), timeout_s=4).reconcile_account(tracker)
    assert tracker.cursor == END_CURSOR + 1


def build_feed_operator(refuse_query: Callable[[dict[str, list[str]]], str | None]) -> Responder:
    """The feed has no change. `refuse_query` returns the error code for a query, if any."""

    def answer_call(url: str, body: bytes) -> Reply:
        if not url.startswith("/v1/changes"):
            return select_script(PROOF_ROUTES, url, body)[0]
        query = {"last_height": ["0"]} | parse_qs(url.partition("?")[2])
        if code := refuse_query(query):
            return build_refusal(code)
        next_cursor = max((int(query["last_height"][0]) + 1) << 20, int(query["cursor"][0]))
        page = json.dumps({"changes": [], "next_cursor": next_cursor, "has_more": False})
        digest = json.dumps({"digest": sha256(page.encode()).hexdigest()})
        return 200, digest if "digest" in query else page

    return answer_call


def test_follow_receipts_of_more_pledgees_than_a_query_names(create_client: ClientFactory) -> None:
    def refuse_long_list(query: dict[str, list[str]]) -> str | None:
        return "malformed_request" if query.get("released_by", [""])[0].count(",") >= 256 else None

    record = parse_struct(Receipt, json.loads(PROOF)["receipt"], "receipt")
    records = (replace(record, id=index, holder=1, pledgee=2 + index) for index in range(257))
    tracker = AccountTracker(1, 0, records)
    create_client(build_feed_operator(refuse_long_list)).poll_account_changes(tracker)
    assert tracker.cursor == END_CURSOR


def test_shorten_range_that_operators_refuse_to_scan(create_client: ClientFactory) -> None:
    def refuse_long_scan(query: dict[str, list[str]]) -> str | None:
        span = int(query["last_height"][0]) - (int(query["cursor"][0]) >> 20)
        return "disabled" if span > 1 else None

    tracker = AccountTracker(1, 0, [])
    create_client(build_feed_operator(refuse_long_scan)).poll_account_changes(tracker)
    assert tracker.cursor == END_CURSOR


def test_raise_refusal_of_cursor_above_the_checkpoint(create_client: ClientFactory) -> None:
    client = create_client(build_feed_operator(lambda _: "malformed_request"))
    with pytest.raises(RefusedError):
        client.poll_account_changes(AccountTracker(1, 2 * END_CURSOR, []))
    with pytest.raises(RefusedError):
        client.reconcile_account(AccountTracker(1, 2 * END_CURSOR, []))


def test_send_period_at_which_the_cursor_was_read(create_client: ClientFactory) -> None:
    period = ACCOUNT_PROOF["checkpoint"]["period"]

    def refuse_lost_period(query: dict[str, list[str]]) -> str | None:
        return "not_found" if query.get("cursor_period") == [str(period)] else None

    client, tracker = (
        create_client(build_feed_operator(refuse_lost_period)),
        AccountTracker(1, 0, []),
    )
    client.poll_account_changes(tracker)
    # The chain has passed this cursor.
    tracker.cursor -= 1
    with pytest.raises(RefusedError):
        client.poll_account_changes(tracker)
    with pytest.raises(RefusedError):
        client.poll_account_changes(AccountTracker(1, 1, [], tracker.cursor_period))


def test_read_one_more_page_for_each_lender(create_client: ClientFactory) -> None:
    record = replace(
        parse_struct(Receipt, json.loads(PROOF)["receipt"], "receipt"),
        holder=1,
        pledgee=None,
        version=0,
    )
    changes, cursors = [], set()
    for index in range(40):
        lender = 7 + index // 2 % 2
        change: dict[str, object] = {
            "cursor": index,
            "receipt": record.id,
            "version": index + 1,
            "holder": None,
        }
        change |= (
            {"kind": "release", "signer": lender}
            if index % 2
            else {"kind": "pledge", "signer": 1, "pledgee": lender}
        )
        changes.append(FEED_CASES[1]["page"]["changes"][0] | change)

    def answer_call(url: str, body: bytes) -> Reply:
        if not url.startswith("/v1/changes"):
            return select_script(PROOF_ROUTES, url, body)[0]
        query = parse_qs(url.partition("?")[2], keep_blank_values=True)
        cursors.add(cursor := int(query["cursor"][0]))
        signers = ["1", *query["released_by"][0].split(",")]
        selected = [change for change in changes[cursor:] if str(change["signer"]) in signers]
        page = json.dumps({"changes": selected, "next_cursor": END_CURSOR, "has_more": False})
        digest = json.dumps({"digest": sha256(page.encode()).hexdigest()})
        return 200, digest if "digest" in query else page

    tracker = AccountTracker(1, 0, [record])
    assert len(create_client(answer_call).poll_account_changes(tracker)) == 40
    assert (cursors, tracker.gaps) == ({0, 1, 3}, set())


def test_report_suspension_and_its_end_once(create_client: ClientFactory) -> None:
    feed_operator, suspended_sites = build_feed_operator(lambda _: None), [1, 9]
    record = parse_struct(Receipt, json.loads(PROOF)["receipt"], "receipt")

    def answer_call(url: str, body: bytes) -> Reply:
        if url.startswith("/v1/sites/suspended?period=900000000"):
            text = json.dumps({"sites": suspended_sites})
            return (200, text) if suspended_sites else build_refusal("malformed_request")
        return (200, TEXTS["checkpoint"]) if "/checkpoints" in url else feed_operator(url, body)

    records = [replace(record, id=index, site=site) for index, site in enumerate([1, 0, 1])]
    client, tracker = create_client(answer_call), AccountTracker(1, 0, records)
    assert client.poll_account_changes(tracker) == []
    assert client.poll_account(tracker).site_changes == [SiteChange(1, False, (0, 2))]
    assert (client.poll_account(tracker).site_changes, list(tracker.suspended_sites)) == ([], [1])
    suspended_sites.remove(1)
    tracker = AccountTracker(1, 0, records, suspended_sites=tracker.suspended_sites)
    assert client.poll_account(tracker).site_changes == [SiteChange(1, True, (0, 2))]
    suspended_sites.clear()
    tracker = AccountTracker(1, 0, records)
    with pytest.raises(RefusedError):
        client.poll_account(tracker)
    assert tracker.cursor == 0
