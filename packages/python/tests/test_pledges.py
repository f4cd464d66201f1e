"""A release signs only the version that its receipt had when the call began."""

import json
import time
from collections.abc import Sequence
from typing import Any

import pytest

from mock_operators import NOW_MS, Behavior, ClientFactory, Reply, report_time, select_script
from mock_operators import provide_client_factory as provide_client_factory
from vidalia import AccountKey, Cancel, SignedRequest, UnavailableError
from vidalia.failover.driver import Call
from vidalia.prior_versions import Age, VersionQuery
from virtual_time import COMMITTEE, VirtualClock, answer_as_members, replace_exchanges

KEY = AccountKey(7, bytes(32))
UNPLEDGED_VERSION = 2**32 - 1
OLD_AGE_MS = 64_000


class SigningCompleteError(Exception):
    """Ends a call before its submission, with the version in the request."""


def report_signed_version(request: SignedRequest) -> None:
    raise SigningCompleteError(int.from_bytes(request.encoding[-4:], "little"))


def build_operator(version: int, age_ms: int, *, is_exact: bool = True) -> Behavior:
    def answer_call(url: str, body: bytes) -> Reply:
        if url == "/v1/receipts/ages":
            time.sleep(0.005)  # Any later call is sent at least this long after the start.
            age = {"version": version, "age_ms": age_ms, "is_exact": is_exact}
            return 200, json.dumps({"ages": [age] * len(json.loads(body)["receipts"])})
        return report_time(NOW_MS)[url][0]

    return answer_call


OLD, REPLACED = build_operator(1, OLD_AGE_MS), build_operator(3, 0)
BACKDATED, RESTARTED = build_operator(3, OLD_AGE_MS), build_operator(3, 0, is_exact=False)


@pytest.mark.parametrize(
    ("behaviors", "options", "expected"),
    [
        ([OLD] * 4, {}, 1),
        ([BACKDATED, OLD, OLD, OLD], {"listed": [0]}, 1),
        ([BACKDATED, REPLACED, REPLACED, REPLACED], {}, UNPLEDGED_VERSION),
        ([OLD, BACKDATED, BACKDATED, BACKDATED], {"listed": [0]}, 3),
        ([OLD, OLD, [None], [None]], {}, 1),
    ],
    ids=["unchanged", "false version", "backdated", "replayed", "no quorum"],
)
def test_sign_version_from_before_call(
    create_client: ClientFactory, behaviors: list[Behavior], options: dict[str, Any], expected: int
) -> None:
    client = create_client(*behaviors, record_request=report_signed_version, **options)
    with pytest.raises(SigningCompleteError, match=f"^{expected}$"):
        client.release_receipt(KEY, 5)


@pytest.mark.parametrize(
    ("behaviors", "signers"), [([BACKDATED] * 4, [0] * 4), ([BACKDATED, *[RESTARTED] * 3], None)]
)
def test_sign_nothing_if_only_one_member_dates_pledge(
    create_client: ClientFactory, behaviors: list[Behavior], signers: list[int] | None
) -> None:
    options = {"signers": signers, "timeout_s": 4, "record_request": report_signed_version}
    with pytest.raises(UnavailableError, match="nothing changed"):
        create_client(*behaviors, **options).release_receipt(KEY, 5)


def test_sign_named_version_without_read(create_client: ClientFactory) -> None:
    client = create_client(report_time(NOW_MS), record_request=report_signed_version)
    with pytest.raises(SigningCompleteError, match=r"^0$"):
        client.release_receipt(KEY, 5, version=0)


def decide_version(query: VersionQuery, ages: Sequence[Age | None]) -> int | str | None:
    """Each member gets its call after 125 ms, and its response arrives after 250 ms."""
    for key, age in zip(COMMITTEE.identity_keys, ages, strict=False):
        query.add_report(Call("", 0.125, 0.25, member=key.hex()), age)
    query.try_decide(COMMITTEE)
    return query.prior_version if query.is_decided else "undecided"


def test_count_no_report_of_former_member(monkeypatch: pytest.MonkeyPatch) -> None:
    VirtualClock(monkeypatch)
    query, age = VersionQuery(5), Age(1, 60_000, False)
    query.add_report(Call("", 0.125, 0.25, member="former member"), age)
    assert decide_version(query, [age] * 2) == "undecided"
    assert decide_version(query, [age] * 3) == 1


@pytest.mark.parametrize(
    ("ages", "expected"),
    [
        ([Age(1, 250, False)] * 3, 1),
        ([Age(1, 249, True)] * 4, "undecided"),
        ([Age(1, 125, True)] * 4, "undecided"),
        ([Age(1, 124, True)] * 3, None),
        ([Age(1, 124, False)] * 4, "undecided"),
        ([None] * 3, None),
        ([Age(UNPLEDGED_VERSION, 250, True), *[Age(1, 250, True)] * 2], "undecided"),
        ([Age(UNPLEDGED_VERSION, 250, True), *[Age(1, 250, True)] * 3], 1),
        ([Age(0, 250, True), Age(0, 250, True), Age(1, 250, True)], "undecided"),
        ([Age(0, 250, True), Age(0, 250, True), Age(1, 250, True), Age(1, 250, True)], 1),
    ],
)
def test_classify_ages_at_their_limits(
    monkeypatch: pytest.MonkeyPatch, ages: list[Age | None], expected: object
) -> None:
    VirtualClock(monkeypatch)
    monkeypatch.setattr(time, "time", lambda: 0)
    assert decide_version(VersionQuery(5), ages) == expected


def test_count_suspension_of_device(monkeypatch: pytest.MonkeyPatch) -> None:
    VirtualClock(monkeypatch)
    query, started_at_s = VersionQuery(5), time.time()
    monkeypatch.setattr(time, "time", lambda: started_at_s + 30)
    assert decide_version(query, [Age(3, 20_000, True)] * 4) == "undecided"


def test_ask_again_for_undated_receipt_while_operator_is_down(create_client: ClientFactory) -> None:
    def build_delayed_operator() -> Behavior:
        behaviors = [OLD, build_operator(1, 0, is_exact=False)]

        def answer_call(url: str, body: bytes) -> Reply:
            is_first_read = url == "/v1/receipts/ages" and len(behaviors) > 1
            return select_script(behaviors.pop() if is_first_read else OLD, url, body)[0]

        return answer_call

    operators = [build_delayed_operator() for _ in range(3)]
    client = create_client(*operators, [(502, "")], record_request=report_signed_version)
    with pytest.raises(SigningCompleteError, match=r"^1$"):
        client.release_receipt(KEY, 5)


def test_decide_other_receipts_of_page_with_undated_one(
    create_client: ClientFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, clock = create_client([None]), VirtualClock(monkeypatch)
    ages = [{"version": 1, "age_ms": age_ms, "is_exact": False} for age_ms in [0, OLD_AGE_MS]]
    replace_exchanges(monkeypatch, lambda exchange: answer_as_members(exchange, {"ages": ages}))
    clock.elapsed_ms = -1
    queries = [VersionQuery(5), VersionQuery(6)]
    client._prior_versions._run_round([(query, 20_000) for query in queries], 20_000)
    assert [(query.is_decided, query.prior_version) for query in queries] == [
        (False, None),
        (True, 1),
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: a backdated holding")
def test_sign_no_later_holding_that_one_operator_backdates(
    create_client: ClientFactory,
) -> None:
    behaviors = [BACKDATED, REPLACED, REPLACED, REPLACED]
    client = create_client(*behaviors, record_request=report_signed_version, listed=[0])
    with pytest.raises(SigningCompleteError) as signed:
        client.write_receipt(KEY, 5, Cancel)
    assert signed.value.args == (UNPLEDGED_VERSION,)
