"""The installed packages write to and read from a live cluster."""

import json
import os
import re
import shutil
import signal
from pathlib import Path

import pytest

from devnet import Devnet
from programs import PACKAGES_DIRECTORY, Application, CommandError, run_json_command
from vidalia import (
    AccountKey,
    Client,
    OpenAccount,
    RefusedError,
    Split,
    Transfer,
    VersionedReceipt,
    format_json,
)


@pytest.mark.parametrize(("language", "receipt"), [("javascript", 101), ("python", 201)])
def test_transfer_and_verify_pledge(
    devnet: Devnet,
    applications: dict[str, Application],
    tmp_path: Path,
    language: str,
    receipt: int,
) -> None:
    application = applications[language]
    arguments = [devnet.registry_file, devnet.write_key_file(1), receipt, "ACC-42-69"]
    assert application.run_example("transfer", *arguments)["result"]["outcome"] == "committed"
    with pytest.raises(CommandError, match="rejected: not_holder"):
        application.run_example("transfer", *arguments)

    devnet.run_as_account(42, "pledge", "--receipt", receipt, "--to", 7)
    proof = application.run_example("verify_pledge", devnet.registry_file, receipt, 7)
    proof_file = tmp_path / "proof.json"
    proof_file.write_text(json.dumps(proof))
    key = devnet.read_registry()["group_public_key"]
    options = ["--group-key", key, "--receipt", receipt, "--holder", 42, "--pledgee", 7, "--json"]
    options += ["--height", proof["block"]["record"]["height"]]
    assert run_json_command(devnet.binary, "verify", proof_file, *options)["valid"]


@pytest.mark.parametrize(
    ("language", "fence", "receipt"), [("javascript", "js", 42), ("python", "python", 43)]
)
def test_run_documented_program(
    devnet: Devnet, applications: dict[str, Application], language: str, fence: str, receipt: int
) -> None:
    application = applications[language]
    shutil.copy(devnet.registry_file, application.directory)
    shutil.copy(devnet.write_key_file(receipt), application.directory / "account.key")
    manual = (PACKAGES_DIRECTORY.parent / "docs/verifying.md").read_text(encoding="utf-8")
    [source] = re.findall(f"```{fence}\n(.*?)```", manual, re.DOTALL)
    assert re.fullmatch(rf"{receipt} \d+ kg\n", application.run_source(source))


@pytest.mark.parametrize(("language", "account"), [("javascript", 60), ("python", 61)])
def test_transfer_several_pages_with_one_outcome_each(
    devnet: Devnet, applications: dict[str, Application], language: str, account: int
) -> None:
    arguments = [devnet.registry_file, devnet.write_key_file(account), 62, *range(450, 700)]
    report = applications[language].run_example("transfer_many", *arguments, 10**9)
    assert report["committed_count"] == 3
    assert report["errors"] == [
        f"operation 0 was rejected: {outcome}"
        for outcome in 247 * ["not_holder"] + ["unknown_receipt"]
    ]


def test_sign_again_after_version_conflict_in_javascript(
    devnet: Devnet, applications: dict[str, Application]
) -> None:
    source = f"""
        import {{ AccountKey, Client }} from "vidalia-client";
        const client = new Client({devnet.registry_file.read_text()});
        const key = AccountKey.parseFile({devnet.write_key_file(5).read_text()});
        let callCount = 0;
        await client.writeReceipt(key, 105, ({{ id, version }}) => {{
          const receipt = {{ id, version: callCount++ === 0 ? version + 1 : version }};
          return {{ pledge: {{ receipt, to: 6 }} }};
        }});
        console.log(String(callCount));
    """
    assert applications["javascript"].run_source(source) == "2\n"


def test_sign_again_after_version_conflict_in_python(devnet: Devnet) -> None:
    key = AccountKey.parse_file(devnet.write_key_file(5).read_bytes())
    version_offsets = [0, 1]

    def build_transfer(receipt: VersionedReceipt) -> Transfer:
        return Transfer(VersionedReceipt(receipt.id, receipt.version + version_offsets.pop()), 6)

    with Client(devnet.registry_file.read_bytes()) as client:
        client.write_receipt(key, 205, build_transfer)
    assert version_offsets == []


def test_submit_bundle_twice_with_one_outcome(devnet: Devnet) -> None:
    registry = devnet.read_registry()
    registry.pop("registry_id", None)
    warehouse = AccountKey.parse_file(devnet.write_key_file(0).read_bytes())
    with Client(registry) as client:
        seed = os.urandom(32)
        operations = [OpenAccount(AccountKey(0, seed).public_key, None)]
        request = client.sign_operations(warehouse, operations)
        acknowledgment = client.submit_request(request)
        assert client.submit_request(request) == acknowledgment
        assert client.fetch_acknowledgment(request.id) == acknowledgment

        trader = AccountKey(acknowledgment.result.first_account, seed)
        bundle = [Transfer(VersionedReceipt(receipt, 0), trader.account) for receipt in [100, 200]]
        client.submit_request(client.sign_operations(warehouse, bundle))
        quantity = client.fetch_proof(200, holder=trader.account).receipt.quantity
        split = client.write_receipt(trader, 200, lambda receipt: Split(receipt, (1, quantity - 1)))
        assert client.fetch_proof(split.result.first_receipt).receipt.quantity == 1
        with pytest.raises(RefusedError, match="not_found"):
            client.fetch_proof(10**9)


def test_fetch_same_site_and_account_in_both_languages(
    devnet: Devnet, applications: dict[str, Application]
) -> None:
    with Client(devnet.registry_file.read_bytes()) as client:
        site = client.fetch_site_proof(0)
        account = client.fetch_account_proof(9).leaf
    assert account.key == AccountKey.parse_file(devnet.write_key_file(9).read_bytes()).public_key
    assert site.leaf.receipt_count == site.state.receipts.size
    source = f"""
        import {{ Client, formatJson }} from "vidalia-client";
        const client = new Client({devnet.registry_file.read_text()});
        const site = await client.fetchSiteProof(0, {{ period: {site.checkpoint.period} }});
        console.log(formatJson([site, (await client.fetchAccountProof(9)).leaf]));
    """
    actual = applications["javascript"].run_source(source)
    assert json.loads(actual) == json.loads(format_json([site, account]))


def test_transfer_while_operator_is_paused(
    devnet: Devnet, applications: dict[str, Application]
) -> None:
    pid = devnet.read_registry()["operators"][3]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        for holder, application in enumerate(applications.values(), start=2):
            arguments = [devnet.registry_file, devnet.write_key_file(holder), 302, holder + 1]
            assert (
                application.run_example("transfer", *arguments)["result"]["outcome"] == "committed"
            )
    finally:
        os.kill(pid, signal.SIGCONT)
