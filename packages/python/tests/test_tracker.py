"""A tracker returns each change once."""

import json
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from threading import Barrier

import pytest

from mock_operators import (
    ClientFactory,
    Reply,
    Routes,
    report_members,
    select_script,
)
from mock_operators import provide_client_factory as provide_client_factory
from vectors import FEED_CASES, TEXTS
from vidalia import AccountTracker, UnavailableError

ACCOUNT_PROOF = json.loads(TEXTS["account"])
END_CURSOR = (ACCOUNT_PROOF["state"]["height"] + 1) << 20
PROOF_ROUTES: Routes = {"/v1/accounts/1/proof": [(200, TEXTS["account"])]}


def test_return_change_once_from_overlapping_polls(create_client: ClientFactory) -> None:
    change = FEED_CASES[1]["page"]["changes"][0] | {"cursor": 0, "signer": 2, "holder": 1}
    page = json.dumps({"changes": [change], "next_cursor": END_CURSOR, "has_more": False})
    long_polls = Barrier(2)

    def answer_call(url: str, body: bytes) -> Reply:
        if not url.startswith("/v1/changes"):
            return select_script(PROOF_ROUTES | report_members([]), url, body)[0]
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
        create_client(dict(PROOF_ROUTES), timeout_s=2).reconcile_account(tracker)
    assert tracker.cursor == END_CURSOR + 1
