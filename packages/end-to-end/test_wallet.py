"""The wallet of the installed web package, in Chromium against real operators."""

import os
from pathlib import Path

import pytest

from devnet import start_devnet
from programs import install_npm_package, run_command

SUITES = [
    "collateral",
    "day",
    "deals",
    "faults",
    "orders",
    "outage",
    "recovery",
    "tickets",
    "warehouses",
]


@pytest.mark.skipif("VIDALIA_SKIP_BROWSER" in os.environ, reason="needs Chromium")
@pytest.mark.parametrize("suite", SUITES)
def test_use_the_wallet(
    artifact_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, suite: str
) -> None:
    install_npm_package("web", artifact_directory, tmp_path)
    with start_devnet(tmp_path) as devnet:
        options = ["--wallet", "--registry", devnet.registry_file, "--output", "wallet.html"]
        run_command("npx", "--no", "--", "vidalia-page", *options, directory=tmp_path)
        monkeypatch.setenv("VIDALIA_BINARY", devnet.binary)
        monkeypatch.setenv("DEVNET_DIRECTORY", str(devnet.directory))
        monkeypatch.setenv("WALLET_FILE", str(tmp_path / "wallet.html"))
        test_file = f"web/test/live/{suite}.ts"
        run_command("node_modules/.bin/tsx", "--test", "--test-reporter=spec", test_file)
