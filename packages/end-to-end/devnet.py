"""A local cluster of real operator processes."""

import json
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from threading import Lock

from programs import JsonObject, run_command, run_json_command

OPERATOR_COUNT = 4
RECEIPT_COUNT = 1_000
ACCOUNT_COUNT = 100
"""At genesis, receipt `i` is held by account `i % ACCOUNT_COUNT`."""
_MAX_OPERATOR_COUNT = 7
_PORT_COUNT = 4 * _MAX_OPERATOR_COUNT + 1
_CANDIDATE_PORTS = range(10_000, 20_000, 50)
"""The ranges of `PortRange` in crates/devnet, which reserves them in the same way."""
_START_TIMEOUT_S = 120
_KEY_FILE_LOCK = Lock()
"""`devnet-key` fails if another process replaces its output file meanwhile."""


@dataclass(frozen=True)
class Devnet:
    binary: str
    directory: Path

    @property
    def registry_file(self) -> Path:
        return self.directory / "registry.json"

    def read_registry(self) -> JsonObject:
        registry: JsonObject = json.loads(self.registry_file.read_bytes())
        return registry

    def write_key_file(self, account: int) -> Path:
        path = self.directory.with_name(f"account-{account}.key")
        options = ["--directory", self.directory, "--account", account, "--output", path]
        with _KEY_FILE_LOCK:
            run_command(self.binary, "devnet-key", *options)
        return path

    def run_as_account(self, account: int, *arguments: object) -> JsonObject:
        """Runs a write command of the `vidalia` binary with the key of `account`."""
        options = ["--registry", self.registry_file, "--key", self.write_key_file(account)]
        return run_json_command(self.binary, *arguments, *options, "--json")


@cache
def build_binary() -> str:
    # With the features of the whole workspace, the build shares the libraries of `cargo test`.
    command = [
        "cargo",
        "build",
        "--locked",
        "--workspace",
        "--bins",
        "--tests",
        "--message-format=json-render-diagnostics",
    ]
    artifacts = map(json.loads, run_command(*command, timeout_s=None).splitlines())
    return next(
        str(artifact["executable"])
        for artifact in artifacts
        if artifact.get("executable") and Path(artifact["executable"]).name == "vidalia"
    )


def reserve_ports(stack: ExitStack) -> int:
    """Returns the first of `_PORT_COUNT` free ports. `stack` holds the port before it."""
    for first_port in _CANDIDATE_PORTS:
        try:
            stack.enter_context(socket.create_server(("127.0.0.1", first_port)))
            for offset in range(_PORT_COUNT):
                socket.create_server(("127.0.0.1", first_port + 1 + offset)).close()
        except OSError:
            continue
        return first_port + 1
    raise OSError(f"no {_PORT_COUNT} consecutive ports in {_CANDIDATE_PORTS} are free")


@contextmanager
def start_devnet(directory: Path, binary: str | None = None, **sizes: int) -> Iterator[Devnet]:
    devnet = Devnet(binary or build_binary(), directory / "cluster")
    with ExitStack() as stack:
        options = {
            "directory": devnet.directory,
            "operators": OPERATOR_COUNT,
            "receipts": RECEIPT_COUNT,
            "accounts": ACCOUNT_COUNT,
            "base-port": reserve_ports(stack),
            **sizes,
        }
        command = [
            devnet.binary,
            "devnet",
            *(f"--{name}={value}" for name, value in options.items()),
        ]
        process = stack.enter_context(subprocess.Popen(command))
        stack.callback(process.terminate)
        deadline = time.monotonic() + _START_TIMEOUT_S
        while not devnet.registry_file.exists():
            assert process.poll() is None, f"devnet exited with {process.returncode}"
            assert time.monotonic() < deadline, f"no registry.json after {_START_TIMEOUT_S} s"
            time.sleep(0.1)
        yield devnet
