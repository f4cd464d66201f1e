"""The upgrade procedure of docs/operations.md under load. Run it with `scripts/test upgrade`."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from devnet import OPERATOR_COUNT, Devnet, start_devnet
from next_release import build_next_release
from programs import run_command

_LOAD_SECONDS = 75
_TIMEOUT_S = 30


def _wait_until(description: str, is_reached: Callable[[], bool]) -> None:
    deadline = time.monotonic() + _TIMEOUT_S
    while not is_reached():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.1)


class _Administrators:
    def __init__(self, devnet: Devnet, stack: ExitStack) -> None:
        self._stack = stack
        self._operators = devnet.read_registry()["operators"]
        self._binaries = [devnet.binary] * OPERATOR_COUNT
        self._processes: dict[int, subprocess.Popen[bytes]] = {}

    def run_command(self, index: int, arguments: str) -> subprocess.CompletedProcess[str]:
        config_option = f"--config={self._operators[index]['config_file']}"
        words = arguments.split()
        command = [self._binaries[index], *words[:2], config_option, *words[2:]]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=_TIMEOUT_S, check=False
        )

    def wait_for_output(self, index: int, arguments: str, expected: str) -> None:
        description = f"`{arguments}` of operator {index} prints {expected!r}"
        _wait_until(description, lambda: expected in self.run_command(index, arguments).stdout)

    def replace_binary(self, index: int, binary: str) -> None:
        """Stops operator `index`, and installs `binary` for it."""
        if process := self._processes.get(index):
            process.terminate()
            assert process.wait(_TIMEOUT_S) == 0
        else:
            process_id = self._operators[index]["pid"]
            os.kill(process_id, signal.SIGTERM)
            _wait_until("the operator ends", lambda: not Path(f"/proc/{process_id}").exists())
        self._binaries[index] = binary

    def restart_operator(self, index: int, binary: str) -> None:
        self.replace_binary(index, binary)
        command = [binary, "node", "--config", self._operators[index]["config_file"]]
        self._processes[index] = self._stack.enter_context(subprocess.Popen(command))
        self._stack.callback(self._processes[index].terminate)
        _wait_until("it signs", lambda: self.run_command(index, "status").returncode == 0)


def _split_new_receipt(devnet: Devnet, receipt_number: str) -> str:
    """Issues a receipt, and returns the outcome of its split into three parts."""
    options = f"--receipt-number {receipt_number} --holder 0 --commodity corn --grade 2"
    receipt = devnet.run_as_account(0, "issue", *options.split(), "--quantity=3t")["receipt"]
    command = [devnet.binary, "split", f"--receipt={receipt}", "--parts=1t,1t"]
    signer = [f"--registry={devnet.registry_file}", f"--key={devnet.write_key_file(0)}"]
    result = subprocess.run([*command, *signer, "--json"], stdout=subprocess.PIPE, check=False)
    return str(json.loads(result.stdout)["outcome"])


def _upgrade_registry(devnet: Devnet, administrators: _Administrators, next_binary: str) -> None:
    propose = "governance propose protocol-version 6 --json"
    for index in (0, 1):
        administrators.restart_operator(index, next_binary)
    for command in ("status", "governance list"):
        expected = "and 1 others support it; operators 2, 3 support up to version 5"
        administrators.wait_for_output(0, command, expected)
        administrators.wait_for_output(2, command, "operators 0, 1 support up to version 6")
    assert "operators 2, 3 do not support" in administrators.run_command(0, propose).stdout
    assert "upgrade it first" in administrators.run_command(2, propose).stdout

    for index in (2, 3):
        administrators.restart_operator(index, next_binary)
    assert _split_new_receipt(devnet, "A-1") == "committed"
    administrators.wait_for_output(0, "status", "and 3 others support it")
    proposal_id = json.loads(administrators.run_command(0, propose).stdout)["id"]
    approve = f"governance approve {proposal_id}"

    # A rollback is possible until the activation, also while the proposal is open.
    administrators.restart_operator(3, devnet.binary)
    administrators.wait_for_output(1, "status", "operators 3 support up to version 5")
    assert "operators 3 do not support" in administrators.run_command(1, approve).stderr
    administrators.restart_operator(3, next_binary)

    for index in (1, 2):
        administrators.wait_for_output(index, "status", "and 3 others support it")
    administrators.run_command(1, approve).check_returncode()
    # Operator 3 is offline at the activation, and catches up across it.
    administrators.replace_binary(3, next_binary)
    administrators.run_command(2, approve).check_returncode()
    administrators.wait_for_output(2, "governance list", "protocol version 6\n  ")
    administrators.restart_operator(3, next_binary)
    for index in range(OPERATOR_COUNT):
        administrators.wait_for_output(index, "governance list", "protocol version 6\n  ")
        assert "invalid frames none" in administrators.run_command(index, "status").stdout
    assert _split_new_receipt(devnet, "A-2") == "invalid_operation"

    administrators.replace_binary(3, devnet.binary)
    assert "protocol version 6 is required" in administrators.run_command(3, "node").stderr
    administrators.restart_operator(3, next_binary)


def test_roll_out_roll_back_and_activate_without_late_period(tmp_path: Path) -> None:
    next_binary = build_next_release()
    with start_devnet(tmp_path) as devnet, ExitStack() as stack:
        testbed, report_file = f"{devnet.binary}-testbed", tmp_path / "report.json"
        history_file = tmp_path / "history.jsonl"
        options = [f"--registry={devnet.registry_file}", "--rate=300", f"--seconds={_LOAD_SECONDS}"]
        command = [
            testbed,
            "load",
            *options,
            f"--report={report_file}",
            f"--history={history_file}",
        ]
        load = stack.enter_context(subprocess.Popen(command))
        stack.callback(load.kill)
        administrators, start_time = _Administrators(devnet, stack), time.monotonic()

        def has_load() -> bool:
            status = json.loads(administrators.run_command(0, "status --json").stdout)["status"]
            return bool(status["executed_request_count"] > 300)

        _wait_until("the load has started", has_load)
        _upgrade_registry(devnet, administrators, next_binary)
        assert time.monotonic() - start_time < _LOAD_SECONDS, "the load ended before the upgrade"
        assert load.wait() == 0
    run_command(testbed, "check", history_file)
    report = json.loads(report_file.read_bytes())
    print(json.dumps(report))
    assert (report["violations"], report["unknown_count"]) == ([], 0)
    assert 0 < report["checkpoint_lag_ms"]["max"] < 3_000
