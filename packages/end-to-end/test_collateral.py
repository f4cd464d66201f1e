"""Every interface gives the same verdict on a pledge that is locked, or at a suspended site."""

import json
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest

from devnet import Devnet, start_devnet
from gateway import start_gateway
from programs import Application, JsonObject
from test_borrowing_base import approve_change
from vidalia import (
    AccountKey,
    AccountTracker,
    Client,
    Transfer,
    VerifyError,
    VersionedReceipt,
    list_collateral,
)

LIMITS = ["--receipt-quota=9999", "--account-quota=999", "--capacity-tonnes=99999"]
CANCELLED_RECEIPT = 1


@pytest.fixture(name="registry", scope="module")
def provide_registry(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    """Its receipts from 550 on are active. Its tests suspend the only site, and resume it."""
    with start_devnet(
        tmp_path_factory.mktemp("collateral"), None, **{"active-receipts": 500}
    ) as net:
        yield net


def run_with_status(devnet: Devnet, *arguments: object) -> tuple[int, JsonObject]:
    command = [devnet.binary, *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, timeout=90, check=False)
    assert result.stdout, result.stderr
    return result.returncode, json.loads(result.stdout)


def run_read(devnet: Devnet, *arguments: object) -> tuple[int, JsonObject]:
    return run_with_status(devnet, *arguments, "--registry", devnet.registry_file)


def verify_file(devnet: Devnet, path: Path, *options: object) -> tuple[int, JsonObject]:
    key = devnet.read_registry()["group_public_key"]
    return run_with_status(devnet, "verify", path, "--group-key", key, *options)


def set_site_standing(devnet: Devnet, *, is_active: bool) -> None:
    approve_change(devnet, "site-limits", "--site=0", *LIMITS, *["--inactive"] * (not is_active))


def test_name_lock_of_pledge_in_every_interface(
    registry: Devnet, applications: dict[str, Application], tmp_path: Path
) -> None:
    farmer, bank, locked, free, deal_file = 7, 11, 607, 707, tmp_path / "deal.json"
    registry.run_as_account(farmer, "bundle", f"pledge {locked} {bank}", f"pledge {free} {bank}")
    steps = [f"{bank}: release {locked}", f"{farmer}: transfer {locked} 42"]
    run_read(registry, "deal", "draft", "--output", deal_file, "--lock", bank, *steps)
    registry.run_as_account(bank, "deal", "sign", deal_file)

    with Client(registry.registry_file.read_bytes()) as client:
        portfolio = client.fetch_portfolio(bank)
        locks = client.fetch_pledge_locks(bank, portfolio.receipts.state)
        assert [holding.receipt.id for holding in list_collateral(portfolio, locks)] == [free]
        lock = {"deal": locks[locked].deal.hex(), "deadline_ms": locks[locked].deadline_ms}
        for check in (client.check_collateral, client.check_block_collateral):
            with pytest.raises(VerifyError, match=f"receipt {locked} .* deal {lock['deal']}"):
                check([locked, free], bank)
        with pytest.raises(VerifyError, match="has locked it"):
            client.check_block_receipt(locked, pledgee=bank)
        client.check_block_receipt(free, pledgee=bank)

    source = f"""
        import {{ Client }} from "vidalia-client";
        const client = new Client({registry.registry_file.read_text()});
        const checks = [{locked}, {free}].flatMap((receipt) => [
          client.checkCollateral([receipt], {bank}),
          client.checkBlockCollateral([receipt], {bank}),
          client.checkBlockReceipt({{ receipt, pledgee: {bank} }}),
        ]);
        const results = await Promise.allSettled(checks);
        console.log(results.map(({{ reason }}) => reason?.code ?? reason ?? "passed").join(" "));
    """
    assert (
        applications["javascript"].run_source(source).split() == ["encumbered"] * 3 + ["passed"] * 3
    )

    check_options = ["collateral", "--pledgee", bank, "--receipt", locked, free]
    checks = [run_read(registry, *check_options, *options) for options in ([], ["--block"])]
    assert [status for status, _ in checks] == [1, 1]
    reports = [report for _, report in checks]
    with start_gateway(registry, tmp_path) as gateway:
        body = {"receipts": [locked, free], "pledgee": bank}
        reports.append(gateway.call_route("POST /v1/checks/collateral", body, 409))
        portfolios = [gateway.call_route(f"GET /v1/accounts/{bank}/portfolio")]
    portfolios.append(
        run_read(registry, "holdings", "--account", bank, "--output", tmp_path / "p")[1]
    )
    for report in reports:
        assert [(item["receipt"], item["code"]) for item in report["problems"]] == [
            (locked, "encumbered")
        ]
    for report in [*reports, *portfolios]:
        assert {item["id"]: item["lock"] for item in report["receipts"] if "lock" in item} == {
            locked: lock
        }
        assert report["collateral_totals"] == portfolios[0]["collateral_totals"]
    assert [report["collateral_count"] for report in portfolios] == [1, 1]


def test_refuse_pledge_at_suspended_site_in_every_file(registry: Devnet, tmp_path: Path) -> None:
    registry.run_as_account(8, "pledge", "--receipt=608", "--to=12")
    set_site_standing(registry, is_active=False)
    try:
        for command in (["prove"], ["title"], ["collateral", "--pledgee=12"]):
            path = tmp_path / command[0]
            period = run_read(registry, *command, "--receipt=608", "--output", path)[1]["period"]
            options = ["--receipt=608", "--pledgee=12", "--period", period]
            status, report = verify_file(registry, path, *options)
            assert (status, report.get("code")) == (1, "site_inactive"), command
        [listed] = run_read(registry, "holdings", "--account=8", "--limit=1")[1]["receipts"]
        assert listed["is_site_active"] is False
    finally:
        set_site_standing(registry, is_active=True)


def test_report_suspension_that_has_ended_before_next_poll(
    registry: Devnet, tmp_path: Path
) -> None:
    with (
        Client(registry.registry_file.read_bytes()) as client,
        start_gateway(registry, tmp_path) as gateway,
    ):
        cursor = gateway.call_route("GET /v1/accounts/13/portfolio")["cursor"]
        portfolio = client.fetch_portfolio(13)
        for is_active in (False, True):
            set_site_standing(registry, is_active=is_active)
        polled, reconciled = (AccountTracker.from_portfolio(portfolio) for _ in range(2))
        for expected in ([False, True], []):
            page = gateway.call_route("POST /v1/accounts/13/changes", {"cursor": cursor})
            assert [change["is_active"] for change in page["site_changes"]] == expected
            cursor = page["cursor"]
            for update in (client.poll_account(polled), client.reconcile_account(reconciled)):
                assert [change.is_active for change in update.site_changes] == expected


class KnownIssueError(Exception):
    """The product has given the wrong result of a known issue."""


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="known issue: merged suspensions")
def test_report_each_suspension_between_two_polls(registry: Devnet) -> None:
    with Client(registry.registry_file.read_bytes()) as client:
        tracker = AccountTracker.from_portfolio(client.fetch_portfolio(15))
        for is_active in (False, True) * 2:
            set_site_standing(registry, is_active=is_active)
        standings = [change.is_active for change in client.poll_account(tracker).site_changes]
    if standings == [False, True]:
        raise KnownIssueError
    assert standings == [False, True] * 2


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="known issue: an unproved lock")
def test_refuse_locked_pledge_offline(registry: Devnet, tmp_path: Path) -> None:
    farmer, bank, receipt = 9, 16, 609
    deal_file, proof_file = tmp_path / "deal.json", tmp_path / "proof.json"
    registry.run_as_account(farmer, "pledge", f"--receipt={receipt}", f"--to={bank}")
    steps = [f"{bank}: release {receipt}", f"{farmer}: transfer {receipt} 42"]
    run_read(registry, "deal", "draft", "--output", deal_file, "--lock", bank, *steps)
    registry.run_as_account(bank, "deal", "sign", deal_file)
    options = [f"--receipt={receipt}", f"--pledgee={bank}"]
    assert run_read(registry, "collateral", *options)[1]["problems"][0]["code"] == "encumbered"
    period = run_read(registry, "prove", options[0], "--output", proof_file)[1]["period"]
    status, report = verify_file(registry, proof_file, *options, "--period", period)
    if status == 0:
        raise KnownIssueError
    assert report["code"] == "encumbered"


def test_report_suspension_in_first_page_of_backlog(registry: Devnet, tmp_path: Path) -> None:
    with (
        Client(registry.registry_file.read_bytes()) as client,
        start_gateway(registry, tmp_path) as gateway,
    ):
        cursor = gateway.call_route("GET /v1/accounts/14/portfolio")["cursor"]
        key = AccountKey.parse_file(registry.write_key_file(14).read_bytes())
        for first in range(0, 1_200, 200):
            receipts = (VersionedReceipt(614, version) for version in range(first, first + 200))
            operations = [Transfer(receipt, 14) for receipt in receipts]
            client.submit_request(client.sign_operations(key, operations))
        set_site_standing(registry, is_active=False)
        try:
            page = gateway.call_route("POST /v1/accounts/14/changes", {"cursor": cursor})
        finally:
            set_site_standing(registry, is_active=True)
    assert (page["has_more"], page["site_changes"]) == (True, [{"site": 0, "is_active": False}])


def test_show_generated_cancellation_in_title(
    registry: Devnet, applications: dict[str, Application], tmp_path: Path
) -> None:
    with Client(registry.registry_file.read_bytes()) as client:
        title = client.fetch_title(CANCELLED_RECEIPT)
    assert title.find_receipt_at(1_000) == replace(title.proof.current.receipt, status="cancelled")
    source = f"""
        import {{ Client, findReceiptAt }} from "vidalia-client";
        const client = new Client({registry.registry_file.read_text()});
        console.log(findReceiptAt(await client.fetchTitle({CANCELLED_RECEIPT}), 1_000).status);
    """
    assert applications["javascript"].run_source(source) == "cancelled\n"
    options = ["--receipt", CANCELLED_RECEIPT]
    period = run_read(registry, "title", *options, "--output", tmp_path / "title")[1]["period"]
    claim = ["--period", period, "--at=2020-01-01T00:00:00Z", "--holder", CANCELLED_RECEIPT]
    status, report = verify_file(registry, tmp_path / "title", *options, *claim)
    assert (status, report.get("code")) == (1, "retired_receipt")
