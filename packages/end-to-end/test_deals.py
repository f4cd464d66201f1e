"""Deals, locks and the registrar of real operators, as verifiers of release 0.2.0 see them."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import pytest

from devnet import Devnet, start_devnet
from previous_release import extract_release_packages, run_release_javascript, run_release_python
from programs import JsonObject, run_json_command

SELLER, BUYER, BANK, OTHER_BANK, SPONSORED, REGISTRAR = 1, 2, 3, 4, 5, 6
HELD_RECEIPT, VOID_RECEIPT, SPLIT_RECEIPT = 901, 801, 501
LEDGER_ACCOUNT = 2**32 - 2
ACCOUNTS = [SELLER, BUYER, BANK, OTHER_BANK]
Parties = tuple[int, int | None]


@dataclass
class Season:
    """The deals so far, and what a correct verifier must conclude about them."""

    devnet: Devnet
    directory: Path
    records: dict[int, list[tuple[int, Parties]]] = field(default_factory=dict)
    """The holder and the pledgee of each receipt after each block that changed them."""
    legs: list[tuple[str, bool]] = field(default_factory=list)
    """The id of each signed leg, and whether it has committed."""
    portfolios: dict[int, str] = field(default_factory=dict)
    """The proof of each account's portfolio before the first deal."""

    def run_read(self, *arguments: object) -> JsonObject:
        options = ["--registry", self.devnet.registry_file, "--json"]
        return run_json_command(self.devnet.binary, *arguments, *options)

    def record_parties(self, write: JsonObject, parties: dict[int, Parties]) -> None:
        time_ms = write["acknowledgment"]["block"]["record"]["timestamp_ms"]
        for receipt, pair in parties.items():
            self.records.setdefault(receipt, []).append((time_ms, pair))

    def sign_deal(self, signers: list[int], *draft: object) -> tuple[Path, JsonObject]:
        """Returns the file, and the output of the last signer."""
        path = self.directory / f"deal-{len(list(self.directory.glob('deal-*')))}.json"
        self.run_read("deal", "draft", "--output", path, *draft)
        return path, [
            self.devnet.run_as_account(signer, "deal", "sign", path) for signer in signers
        ][-1]

    def record_legs(self, path: Path, has_committed: bool) -> None:
        signatures = json.loads(path.read_bytes())["signatures"]
        self.legs += [(entry["request_id"], has_committed) for entry in signatures]

    def commit_deal(self, signers: list[int], *draft: object) -> JsonObject:
        return self.submit_deal(self.sign_deal(signers, *draft)[0])

    def submit_deal(self, path: Path) -> JsonObject:
        self.record_legs(path, has_committed=True)
        return self.devnet.run_as_account(SELLER, "deal", "submit", path)

    def list_claims(self) -> list[tuple[int, int, int, int | None]]:
        """Returns a time, a receipt, its holder and its pledgee, around each change."""
        claims = []
        for receipt, records in self.records.items():
            end_times = [time_ms - 1 for time_ms, _ in records[1:]] + [records[-1][0]]
            for (start_ms, pair), end_ms in zip(records, end_times, strict=True):
                claims += [(time_ms, receipt, *pair) for time_ms in sorted({start_ms, end_ms})]
        return claims


def trade_receipts(season: Season) -> None:
    """A swap, a locked sale, a withdrawn lock and an expired lock."""
    run_as_account = season.devnet.run_as_account
    write = season.commit_deal([SELLER, BUYER], "1: transfer 101 2", "2: transfer 102 1")
    season.record_parties(write, {101: (BUYER, None), 102: (SELLER, None)})
    paths = {}
    for receipt, lifetime in [(201, "1h"), (301, "1h"), (401, "15s")]:
        options = ["--lock", SELLER, "--confirmer", BANK, "--valid-for", lifetime]
        paths[receipt], signing = season.sign_deal([SELLER], *options, f"1: transfer {receipt} 2")
        season.record_parties(signing["lock"], {receipt: (SELLER, LEDGER_ACCOUNT)})
    run_as_account(BANK, "deal", "sign", paths[201])
    season.record_parties(season.submit_deal(paths[201]), {201: (BUYER, None)})
    season.record_parties(
        run_as_account(BANK, "deal", "withdraw", paths[301]), {301: (SELLER, None)}
    )
    for receipt in [301, 401]:
        season.record_legs(paths[receipt], has_committed=False)


def finance_receipts(season: Season) -> None:
    """A refinancing and a partial release, and the locked sale of the pledged part."""
    write = season.devnet.run_as_account(SELLER, "pledge", "--receipt=501", f"--to={BANK}")
    season.record_parties(write, {501: (SELLER, BANK)})
    write = season.commit_deal(
        [SELLER, BANK], "--reference=L-17", "3: release 501", "1: pledge 501 4"
    )
    season.record_parties(write, {501: (SELLER, OTHER_BANK)})
    draft = ["4: release 501", "1: split 501 1t,2t", "1: pledge part2 4", "1: pledge part3 4"]
    write = season.commit_deal([SELLER, OTHER_BANK], *draft)
    free, sold, kept = write["receipts"]
    season.record_parties(
        write, {free: (SELLER, None), sold: (SELLER, OTHER_BANK), kept: (SELLER, OTHER_BANK)}
    )
    draft = ["--lock=1", "--lock=4", f"4: release {sold}", f"1: transfer {sold} 2"]
    season.record_parties(season.commit_deal([SELLER, OTHER_BANK], *draft), {sold: (BUYER, None)})


def appoint_registrar(season: Season) -> None:
    devnet, keys = season.devnet, []
    for name in ["first.key", "second.key"]:
        path = season.directory / name
        keys.append(run_json_command(devnet.binary, "keygen", "--output", path, "--json"))
        devnet.run_as_account(
            REGISTRAR, "delegate", "add", "--delegate-key", path, "--operations=order"
        )
    key_list = ",".join(key["public_key"] for key in keys)
    arguments = ["registrar", f"--account={REGISTRAR}", f"--keys={key_list}", "--delay=2s"]
    for index, verb in enumerate(["propose", "approve", "approve"]):
        options = ["--json", "--config", devnet.directory / f"operator-{index}" / "config.toml"]
        arguments = [
            run_json_command(devnet.binary, "governance", verb, *options, *arguments)["id"]
        ]


def commit_act(season: Season, *act: object) -> JsonObject:
    path = season.directory / f"deal-{len(list(season.directory.glob('deal-*')))}.json"
    season.run_read("registrar", *act, "--order-hash", "ab" * 32, "--output", path)
    for name in ["first.key", "second.key"]:
        season.run_read("deal", "sign", path, "--key", season.directory / name)
    return season.run_read("deal", "submit", path)


def wait_for_cause(season: Season, receipt: int, cause: str, parties: Parties) -> None:
    """Records `parties` at the last change of `receipt`, once that has `cause`."""
    deadline = time.monotonic() + 60
    while (change := season.run_read("title", "--receipt", receipt)["changes"][-1]).get(
        "cause"
    ) != cause:
        assert time.monotonic() < deadline, f"expected {cause} of receipt {receipt}"
    season.records[receipt].append((change["timestamp_ms"], parties))


def repair_receipts(season: Season) -> None:
    """Holds, a lift, a transfer and a voiding, of receipts that are pledged or locked."""
    held = (LEDGER_ACCOUNT, LEDGER_ACCOUNT)
    for receipt in [701, HELD_RECEIPT]:
        write = season.devnet.run_as_account(SELLER, "pledge", "--receipt", receipt, f"--to={BANK}")
        season.record_parties(write, {receipt: (SELLER, BANK)})
    write = commit_act(season, "hold", f"--receipt=701,{HELD_RECEIPT}")
    season.record_parties(write, {701: held, HELD_RECEIPT: held})
    season.record_parties(commit_act(season, "lift", "--receipt=701"), {701: (SELLER, BANK)})
    write = commit_act(season, "transfer", "--receipt=701", f"--to={BUYER}")
    season.record_parties(write, {701: held})
    _, signing = season.sign_deal([SELLER], "--lock=1", f"1: transfer {VOID_RECEIPT} 2")
    season.record_parties(signing["lock"], {VOID_RECEIPT: (SELLER, LEDGER_ACCOUNT)})
    season.record_parties(
        commit_act(season, "void", "--receipt", VOID_RECEIPT), {VOID_RECEIPT: held}
    )
    key_file = season.directory / "replacement.key"
    run_json_command(season.devnet.binary, "keygen", "--output", key_file, "--json")
    commit_act(season, "rekey", "--account", BUYER, "--new-key", key_file)
    wait_for_cause(season, 701, "restored_pledge", (BUYER, BANK))
    wait_for_cause(season, VOID_RECEIPT, "void", (LEDGER_ACCOUNT, None))


@pytest.fixture(scope="module")
def season(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Season]:
    directory = tmp_path_factory.mktemp("deals")
    with start_devnet(directory, os.environ.get("VIDALIA_BINARY")) as devnet:
        season = Season(devnet, directory)
        for account in ACCOUNTS:
            path = directory / "portfolio.json"
            season.run_read("holdings", "--account", account, "--output", path)
            season.portfolios[account] = path.read_text()
        trade_receipts(season)
        finance_receipts(season)
        # The former owner of an account has locked a release.
        devnet.run_as_account(SELLER, "pledge", "--receipt=601", f"--to={SPONSORED}")
        season.sign_deal([SPONSORED], "--lock=5", "--confirmer=1", "5: release 601")
        run_json_command(devnet.binary, "keygen", "--output", directory / "new.key", "--json")
        devnet.run_as_account(SPONSORED, "rotate-key", "--new-key", directory / "new.key")
        appoint_registrar(season)
        repair_receipts(season)
        wait_for_cause(season, 401, "unlock", (SELLER, None))
        yield season


def read_new_key(season: Season) -> str:
    command = ["show-key", "--key", season.directory / "new.key", "--json"]
    return str(run_json_command(season.devnet.binary, *command)["public_key"])


def build_input(season: Season) -> str:
    """Returns JSON as a string literal of both languages."""
    leg_expiry_ms = 253_370_764_800_000
    fields = {
        "registry": season.devnet.read_registry(),
        "claims": season.list_claims(),
        "legs": [(leg_id, leg_expiry_ms) for leg_id, _ in season.legs],
        "portfolios": list(season.portfolios.items()),
        "sponsored": [SPONSORED, read_new_key(season)],
    }
    return json.dumps(json.dumps(fields))


def check_conclusions(season: Season, output: str) -> None:
    actual = json.loads(output)
    assert actual["parties"] == [
        [holder, pledgee] for _, _, holder, pledgee in season.list_claims()
    ]
    assert actual["legs"] == [
        "committed" if has_committed else "unknown" for _, has_committed in season.legs
    ]
    assert actual["mismatch_counts"] == [0] * len(ACCOUNTS)
    assert actual["key_check"] == "wrong_recovery_key"


def test_read_deals_in_deployed_python_package(season: Season, tmp_path: Path) -> None:
    source = f"""if True:
        import json, vidalia
        from concurrent.futures import ThreadPoolExecutor
        given = json.loads({build_input(season)})
        with vidalia.Client(given["registry"]) as client, ThreadPoolExecutor(16) as pool:
            receipts = list({{receipt for _, receipt, _, _ in given["claims"]}})
            titles = dict(zip(receipts, pool.map(client.fetch_title, receipts)))
            records = [titles[claim[1]].find_receipt_at(claim[0]) for claim in given["claims"]]
            lookups = [client.find_request(bytes.fromhex(id), ms) for id, ms in given["legs"]]
            def count_mismatches(account, text):
                period = json.loads(text)["receipts"]["checkpoint"]["period"]
                portfolio = client.verifier.verify_portfolio_proof(text, account, period=period)
                tracker = vidalia.AccountTracker.from_portfolio(portfolio)
                return len(client.reconcile_account(tracker).mismatches)
            counts = list(pool.map(count_mismatches, *zip(*given["portfolios"])))
            try:
                account, key = given["sponsored"]
                key_check = client.check_account_keys(account, bytes.fromhex(key)) and "valid"
            except vidalia.VerifyError as error:
                key_check = error.code
        print(json.dumps({{
            "parties": [[record.holder, record.pledgee] for record in records],
            "legs": [lookup.outcome for lookup in lookups],
            "mismatch_counts": counts,
            "key_check": key_check,
        }}))
    """
    check_conclusions(season, run_release_python(extract_release_packages(tmp_path), source))


def test_read_deals_in_deployed_javascript_package(season: Season, tmp_path: Path) -> None:
    source = f"""
        import {{ AccountTracker, Client, findReceiptAt }} from "vidalia-client";
        const given = JSON.parse({build_input(season)});
        const client = new Client(given.registry);
        const parties = await Promise.all(given.claims.map(async ([timeMs, receipt]) => {{
          const record = findReceiptAt(await client.fetchTitle(receipt), timeMs);
          return [record.holder, record.pledgee];
        }}));
        const legs = await Promise.all(given.legs.map(async ([id, expiresAtMs]) => {{
          const lookup = await client.findRequest(id, expiresAtMs);
          return lookup.outcome;
        }}));
        const mismatch_counts = await Promise.all(given.portfolios.map(async ([account, text]) => {{
          const {{ period }} = JSON.parse(text).receipts.checkpoint;
          const portfolio = client.verifier.verifyPortfolioProof(text, account, {{ period }});
          const result = await client.reconcileAccount(AccountTracker.fromPortfolio(portfolio));
          return result.mismatches.length;
        }}));
        const key_check = await client.checkAccountKeys(...given.sponsored)
          .then(() => "valid", (error) => error.code);
        console.log(JSON.stringify({{ parties, legs, mismatch_counts, key_check }}));
    """
    check_conclusions(season, run_release_javascript(extract_release_packages(tmp_path), source))


@pytest.mark.skipif(
    "VIDALIA_RELEASE_BINARY" not in os.environ,
    reason="needs VIDALIA_RELEASE_BINARY, a build of release 0.2.0",
)
def test_read_deals_in_deployed_command_line(season: Season, tmp_path: Path) -> None:
    def run_release(*arguments: object) -> tuple[int, JsonObject]:
        command = [os.environ["VIDALIA_RELEASE_BINARY"], *map(str, arguments), "--json"]
        result = subprocess.run(command, capture_output=True, check=False)
        return result.returncode, json.loads(result.stdout)

    registry = f"--registry={season.devnet.registry_file}"
    key = season.devnet.read_registry()["group_public_key"]
    for receipt, records in season.records.items():
        assert (
            run_release(
                "title", registry, "--receipt", receipt, "--output", tmp_path / str(receipt)
            )[0]
            == 0
        )
        for bank in [BANK, OTHER_BANK]:
            is_collateral = receipt != SPLIT_RECEIPT and records[-1][1][1] == bank
            status, _ = run_release("collateral", registry, "--pledgee", bank, "--receipt", receipt)
            assert status == (0 if is_collateral else 1)
    for time_ms, receipt, *pair in season.list_claims():
        time_text = time.strftime(f"%FT%T.{time_ms % 1000:03}Z", time.gmtime(time_ms // 1000))
        claim = [
            tmp_path / str(receipt),
            "--group-key",
            key,
            "--receipt",
            receipt,
            "--at",
            time_text,
        ]
        for option, actual in zip(["--holder", "--pledgee"], pair, strict=True):
            accepted = [
                account
                for account in ACCOUNTS
                if run_release("verify", *claim, option, account)[0] == 0
            ]
            assert accepted == [account for account in ACCOUNTS if account == actual]
    for leg_id, has_committed in season.legs:
        _, lookup = run_release(
            "request", registry, "--id", leg_id, "--expires-at-ms=253370764800000"
        )
        assert lookup["outcome"] == ("committed" if has_committed else "unknown")
        if has_committed:
            path = tmp_path / leg_id
            assert run_release("request", registry, "--id", leg_id, "--output", path)[0] == 0
            assert run_release("verify", path, "--group-key", key, "--request", leg_id)[0] == 0
    assert run_release("changes", registry, "--limit=1000")[0] == 0
    status, binding = run_release(
        "bind-key", registry, "--key", season.directory / "new.key", "--account", SPONSORED
    )
    assert (status, "recovery key" in binding["error"]) == (1, True)
