"""A bank's borrowing-base report from Byzantine operators, and its audit a month later."""

import json
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import httpx
import pytest

from byzantine_proxies import start_proxies
from devnet import ACCOUNT_COUNT, RECEIPT_COUNT, Devnet, start_devnet
from operator_proxy import build_refusal, forward_call, start_proxy
from programs import (
    PACKAGES_DIRECTORY,
    Application,
    run_command,
    run_json_command,
    verify_in_browser,
)
from vidalia import Client, Verifier, VerifyError, get_unix_ms, list_changes, list_collateral

OPERATOR_COUNT, FAULT_LIMIT = 7, 2
FARMER, TRADER, BANK, SECOND_WAREHOUSE = 50, 51, 52, ACCOUNT_COUNT
SUSPENDED, WHEAT, CORN, CORN_PART, RELEASED_PART = range(RECEIPT_COUNT, RECEIPT_COUNT + 5)
COLLATERAL = [WHEAT, CORN_PART]
EXPECTED_TOTALS = {"wheat gram": 30_000_000, "corn gram": 10_000_000}
EXPECTED_CHANGES = [
    ["issue", SUSPENDED],
    ["pledge", WHEAT],
    ["pledge", CORN_PART],
    ["pledge", RELEASED_PART],
    ["release", RELEASED_PART],
]
MONTH_MS = 31 * 86_400_000


def approve_change(devnet: Devnet, *change: object) -> None:
    first, *others = (operator["config_file"] for operator in devnet.read_registry()["operators"])
    command = [devnet.binary, "--json", "governance"]
    proposal = run_json_command(*command, "propose", "--config", first, *change)["id"]
    for config_file in others:
        run_command(*command, "approve", "--config", config_file, proposal)


def write_history(devnet: Devnet, directory: Path) -> tuple[str, int]:
    """Returns the request id and the Unix time of the sale of the wheat."""
    key_file, site_file = directory / "south.key", directory / "site.json"
    key_file.write_text(
        json.dumps({"format_version": 1, "account": SECOND_WAREHOUSE, "seed": "5a" * 32})
    )
    key = run_json_command(devnet.binary, "show-key", "--key", key_file, "--json")["public_key"]
    limits = {"receipt_quota": 9, "account_quota": 9, "capacity_tonnes": 99}
    site = {"name": "South", "warehouse_key": key, "limits": limits | {"is_active": True}}
    site_file.write_text(json.dumps(site))
    approve_change(devnet, "add-site", site_file)
    issue = f"issue --grade 2 --holder {FARMER} --quantity 30t --commodity"
    pledged_issue = f"{issue} corn --receipt-number S-1 --pledgee {BANK}".split()
    run_command(
        devnet.binary, *pledged_issue, "--registry", devnet.registry_file, "--key", key_file
    )
    results = [
        devnet.run_as_account(account, *command.split())
        for account, command in [
            (0, f"{issue} wheat --receipt-number W-1"),
            (0, f"{issue} corn --receipt-number C-1"),
            (FARMER, f"bundle transfer:{WHEAT}:{TRADER} transfer:{CORN}:{TRADER}"),
            (TRADER, f"split --receipt {CORN} --parts 10t"),
            (TRADER, f"bundle pledge:{WHEAT}:{BANK} pledge:{CORN_PART}:{BANK}"),
            (TRADER, f"pledge --receipt {RELEASED_PART} --to {BANK}"),
            (BANK, f"release --receipt {RELEASED_PART}"),
        ]
    ]
    options = (f"--{name.replace('_', '-')}={value}" for name, value in limits.items())
    approve_change(devnet, "site-limits", "--site=1", "--inactive", *options)
    return results[2]["request_id"], results[2]["acknowledgment"]["block"]["record"]["timestamp_ms"]


def write_package_report(
    devnet: Devnet, application: Application, opening: list[object], directory: Path
) -> None:
    registry_file = directory.with_suffix(".json")
    follow_account = partial(
        application.run_example, "follow_account", registry_file, BANK, *opening
    )
    with start_proxies(devnet.read_registry(), registry_file, FAULT_LIMIT) as proxies:
        report = application.run_example("borrowing_base", registry_file, BANK, directory)
        feed = follow_account()
    assert report["totals"] == EXPECTED_TOTALS
    assert [[change["kind"], change["receipt"]] for change in feed["changes"]] == EXPECTED_CHANGES
    assert feed["mismatches"] == []
    assert feed["site_changes"] == [{"site": 1, "is_active": False, "receipts": [SUSPENDED]}]
    assert proxies.forgery_counts.keys() == {"/portfolio", "/proofs/batch", "/title", "/changes"}
    # Reconciliation shows an omission even if every operator makes it.
    with start_proxies(devnet.read_registry(), registry_file, OPERATOR_COUNT, ("/changes",)):
        assert follow_account()["mismatches"] == [RELEASED_PART]


def write_command_report(devnet: Devnet, sale_id: str, directory: Path) -> None:
    directory.mkdir()
    registry_file = directory.with_suffix(".json")
    commands = {f"title-{receipt}": f"title --receipt {receipt}" for receipt in COLLATERAL}
    commands |= {"portfolio": f"holdings --account {BANK}", "sale": f"request --id {sale_id}"}
    with start_proxies(devnet.read_registry(), registry_file, FAULT_LIMIT) as proxies:
        for name, command in commands.items():
            options = ["--registry", registry_file, "--output", directory / f"{name}.json"]
            run_command(devnet.binary, *command.split(), *options)
    assert proxies.forgery_counts.keys() == {"/portfolio", "/title", "/requests/"}


def check_sale_and_collateral(
    devnet: Devnet, javascript: Application, sale_id: str, registry_file: Path
) -> None:
    with (
        start_proxies(devnet.read_registry(), registry_file, FAULT_LIMIT),
        Client(registry_file.read_bytes()) as client,
    ):
        sale = list_changes(client.fetch_request_proof(bytes.fromhex(sale_id)).request)
        assert [(change.receipt, change.holder) for change in sale] == [
            (WHEAT, TRADER),
            (CORN, TRADER),
        ]
        client.check_collateral(COLLATERAL, BANK)
        with pytest.raises(VerifyError, match="site 1 is suspended"):
            client.check_collateral([SUSPENDED], BANK)
        assert [change.quantity for change in client.fetch_changes(limit=2).changes] == [
            30_000_000
        ] * 2
    with start_proxies(devnet.read_registry(), registry_file, FAULT_LIMIT):
        output = javascript.run_source(f"""
            import {{ Client, listChanges }} from "vidalia-client";
            const client = new Client({registry_file.read_text()});
            const [sale, , refusal, page] = await Promise.all([
              client.fetchRequestProof("{sale_id}"),
              client.checkCollateral({COLLATERAL}, {BANK}),
              client.checkCollateral([{SUSPENDED}], {BANK}).catch((error) => error.code),
              client.fetchChanges({{ limit: 2 }}),
            ]);
            console.log(listChanges(sale.request)[1].holder, refusal, page.changes.length);
        """)
    assert output.split() == [str(TRADER), "site_inactive", "2"]


def check_page(devnet: Devnet, page_file: Path) -> None:
    if "VIDALIA_SKIP_BROWSER" not in os.environ:
        script = PACKAGES_DIRECTORY.with_name("scripts") / "build-page"
        run_command(script, "--registry", devnet.registry_file, "--output", page_file)
        shown = verify_in_browser(page_file, subject="portfolio", owner=BANK)
        collateral = shown["Collateral pledged to this account"]
        assert collateral == (
            "2: corn about 393.68 bu (10,000 kg); wheat about 1,102.31 bu (30,000 kg)"
        )


def audit_report(
    devnet: Devnet, key: str, javascript: Application, sold_at_ms: int, directory: Path
) -> None:
    """Verifies the files in `directory` with each implementation."""
    portfolio, title = directory / "portfolio.json", directory / f"title-{WHEAT}.json"
    period = json.loads(portfolio.read_bytes())["receipts"]["checkpoint"]["period"]
    audit_ms, at_ms = get_unix_ms() + MONTH_MS, sold_at_ms - 1

    verifier = Verifier(key, get_time_ms=lambda: audit_ms)
    proof = verifier.verify_portfolio_proof(portfolio.read_bytes(), BANK, period=period)
    assert [holding.receipt.id for holding in list_collateral(proof)] == COLLATERAL
    verifier.verify_title_proof(title.read_bytes(), receipt=WHEAT, holder=FARMER, at_ms=at_ms)
    with pytest.raises(VerifyError, match="ms ago"):
        verifier.verify_portfolio_proof(portfolio.read_bytes(), BANK)

    output = javascript.run_source(f"""
        import {{ readFileSync }} from "node:fs";
        import {{ Verifier, listCollateral }} from "vidalia-client";
        const verifier = new Verifier("{key}", {{ getTimeMs: () => {audit_ms} }});
        const [portfolio, title] = [readFileSync("{portfolio}"), readFileSync("{title}")];
        verifier.verifyTitleProof(title, {{ receipt: {WHEAT}, holder: {FARMER} }}, {at_ms});
        const proof = verifier.verifyPortfolioProof(portfolio, {BANK}, {{ period: {period} }});
        console.log(`[${{listCollateral(proof).map(({{ receipt }}) => receipt.id)}}]`);
    """)
    assert json.loads(output) == COLLATERAL

    command = [devnet.binary, "verify", "--json", "--group-key", key]
    verified = run_json_command(*command, portfolio, "--account", BANK, "--period", period)
    assert [entry["id"] for entry in verified["receipts"] if entry["is_collateral"]] == COLLATERAL
    time = datetime.fromtimestamp(at_ms / 1_000, UTC).isoformat()
    assert run_json_command(*command, title, "--receipt", WHEAT, "--at", time)["holder"] == FARMER


def test_audit_borrowing_base_from_byzantine_operators(
    applications: dict[str, Application], tmp_path: Path
) -> None:
    javascript = applications["javascript"]
    with (
        start_devnet(tmp_path, operators=OPERATOR_COUNT) as devnet,
        ThreadPoolExecutor(5) as executor,
    ):
        key, opening_file = devnet.read_registry()["group_public_key"], tmp_path / "opening.json"
        options = ["--registry", devnet.registry_file, "--account", BANK, "--output", opening_file]
        opening = [
            opening_file,
            run_json_command(devnet.binary, "holdings", *options, "--json")["period"],
        ]
        sale_id, sold_at_ms = write_history(devnet, tmp_path)
        tasks: list[Callable[[], None]] = [
            *(
                partial(write_package_report, devnet, application, opening, tmp_path / name)
                for name, application in applications.items()
            ),
            partial(write_command_report, devnet, sale_id, tmp_path / "command"),
            partial(
                check_sale_and_collateral, devnet, javascript, sale_id, tmp_path / "proxies.json"
            ),
            partial(check_page, devnet, tmp_path / "index.html"),
        ]
        list(executor.map(lambda run_task: run_task(), tasks))
    for name in [*applications, "command"]:
        audit_report(devnet, key, javascript, sold_at_ms, tmp_path / name)


@pytest.mark.parametrize(
    ("language", "receipt", "bank"), [("javascript", 879, 68), ("python", 979, 69)]
)
def test_report_collateral_whose_title_is_pruned(
    devnet: Devnet, applications: dict[str, Application], language: str, receipt: int, bank: int
) -> None:
    def refuse_titles(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        return (
            build_refusal("period_expired") if "/title" in path else forward_call(http, path, body)
        )

    application = applications[language]
    output_directory = application.directory / "pruned-report"
    registry_file = output_directory.with_suffix(".json")
    devnet.run_as_account(79, "pledge", "--receipt", receipt, "--to", bank)
    with start_proxy(devnet.read_registry(), refuse_titles) as registry:
        registry_file.write_text(json.dumps(registry))
        report = application.run_example("borrowing_base", registry_file, bank, output_directory)
    assert (report["receipts_without_title"], len(report["totals"])) == ([receipt], 1)
    assert [path.name for path in output_directory.iterdir()] == ["portfolio.json"]
