"""The verifiers that are deployed: the packages and the page of release 0.2.0."""

import subprocess
import sys
from pathlib import Path

import pytest

from programs import PACKAGES_DIRECTORY, run_command

RELEASE_COMMIT = "d3630c21"


def extract_release_packages(directory: Path) -> Path:
    """Returns the release's `packages`. Skips the test in a checkout without that commit."""
    command = ["git", "archive", RELEASE_COMMIT, "packages"]
    archive = subprocess.run(
        command, cwd=PACKAGES_DIRECTORY.parent, capture_output=True, check=False
    )
    if archive.returncode != 0:
        pytest.skip(f"this checkout lacks commit {RELEASE_COMMIT}")
    subprocess.run(["tar", "-x", "-C", directory], input=archive.stdout, check=True)
    (directory / "packages/node_modules").symlink_to(PACKAGES_DIRECTORY / "node_modules")
    return directory / "packages"


def run_release_python(packages: Path, source: str) -> str:
    """Runs `source`, whose `vidalia` is that of `packages`."""
    return run_command(sys.executable, "-c", source, directory=packages / "python/src")


def run_release_javascript(packages: Path, source: str) -> str:
    """Runs `source`, whose `vidalia-client` is that of `packages`."""
    (packages / "web/test/program.ts").write_text(source)
    return run_command("node_modules/.bin/tsx", "web/test/program.ts", directory=packages)


def build_release_page(packages: Path, registry_file: Path) -> Path:
    options = ["--registry", registry_file, "--output", packages / "index.html"]
    run_command("node_modules/.bin/tsx", "web/build/main.ts", *options, directory=packages)
    return packages / "index.html"
