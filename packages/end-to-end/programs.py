"""Runs programs, and installs the packages from packed artifacts outside the checkout."""

import fcntl
import json
import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

PACKAGES_DIRECTORY = Path(__file__).parents[1]
REPOSITORY = PACKAGES_DIRECTORY.parent
COMMAND_TIMEOUT_S = 300

JsonObject = dict[str, Any]


class CommandError(Exception):
    """A program exited with a status other than 0. The message has its output."""


def require_programs(*names: str) -> None:
    """Skips the test unless all programs are on PATH. In CI, it fails instead."""
    if missing := [name for name in names if shutil.which(name) is None]:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"the test needs {missing} on PATH")


def run_command(
    *command: object,
    directory: Path = PACKAGES_DIRECTORY,
    timeout_s: float | None = COMMAND_TIMEOUT_S,
) -> str:
    """Returns the standard output of `command`."""
    arguments = list(map(str, command))
    result = subprocess.run(
        arguments, cwd=directory, capture_output=True, text=True, timeout=timeout_s, check=False
    )
    if result.returncode != 0:
        raise CommandError(
            f"{arguments} exited with {result.returncode}:\n{result.stdout[-4000:]}{result.stderr}"
        )
    return result.stdout


def run_json_command(*command: object, directory: Path = PACKAGES_DIRECTORY) -> JsonObject:
    result: JsonObject = json.loads(run_command(*command, directory=directory))
    return result


@dataclass(frozen=True)
class Application:
    """A directory with an installed package and copies of its examples."""

    directory: Path
    interpreter: str
    suffix: str

    def run_example(self, name: str, *arguments: object) -> JsonObject:
        file_name = (name if self.suffix == ".py" else name.replace("_", "-")) + self.suffix
        return run_json_command(self.interpreter, file_name, *arguments, directory=self.directory)

    def run_source(self, source: str) -> str:
        path = self.directory / f"program{self.suffix}"
        path.write_text(source)
        return run_command(self.interpreter, path, directory=self.directory)


def _pack_package(name: str, artifact_directory: Path, *command: object) -> Path:
    """Returns the artifact of package `name`. The last option of `command` takes a directory.

    The first worker of pytest-xdist runs `command`, and the others wait for it.
    """
    output_directory = artifact_directory / name
    output_directory.mkdir(parents=True, exist_ok=True)
    with output_directory.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not any(output_directory.iterdir()):
            run_command(*command, output_directory)
    [artifact] = output_directory.iterdir()
    return artifact


def install_npm_package(workspace: str, artifact_directory: Path, directory: Path) -> None:
    command = ["npm", "pack", "--workspace", workspace, "--pack-destination"]
    artifact = _pack_package(workspace, artifact_directory, *command)
    (directory / "package.json").write_text("{}")
    run_command("npm", "install", artifact, directory=directory)


def install_javascript_package(artifact_directory: Path, directory: Path) -> Application:
    shutil.copytree(PACKAGES_DIRECTORY / "javascript/examples", directory, dirs_exist_ok=True)
    install_npm_package("javascript", artifact_directory, directory)
    return Application(directory, "node", ".mjs")


def install_python_package(artifact_directory: Path, directory: Path) -> Application:
    shutil.copytree(PACKAGES_DIRECTORY / "python/examples", directory, dirs_exist_ok=True)
    command = [sys.executable, "-m", "pip", "wheel", "--no-deps", "./python", "--wheel-dir"]
    wheel_file = _pack_package("python", artifact_directory, *command)
    run_command(sys.executable, "-m", "venv", directory / "environment")
    interpreter = str(directory / "environment/bin/python")
    run_command(interpreter, "-m", "pip", "install", wheel_file)
    return Application(directory, interpreter, ".py")


def verify_in_browser(page_file: Path, **fields: object) -> JsonObject:
    """Submits the form of the built page in Chromium, and returns what the page shows."""
    assignments = (f"{name}={value}" for name, value in fields.items())
    return run_json_command(
        "node_modules/.bin/tsx", "web/test/verify-in-browser.ts", page_file, *assignments
    )
