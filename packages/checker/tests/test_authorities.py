"""Delegates and the registrar: in built records, and on processes that are killed and wiped."""

import logging
import os
import shutil
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from devnet import OPERATOR_COUNT, Devnet, start_devnet
from gateway import wait_until
from record_builder import TRANSFER, create_proof, create_record, create_submission
from test_borrowing_base import approve_change
from vidalia_checker.__main__ import run_command
from vidalia_checker.evidence import Assumptions, Evidence
from vidalia_checker.ledger import (
    LEDGER_ACCOUNT,
    OFFICER_INDEXES,
    REGISTRAR_ACCOUNT,
    REGISTRAR_DELAY_MS,
    Action,
    ReceiptState,
    derive_delegate_key,
)
from vidalia_checker.record import read_record
from vidalia_checker.report import check_record

ACCOUNT_COUNT = 4
HELD, TRANSFERRED = ReceiptState(LEDGER_ACCOUNT, LEDGER_ACCOUNT, 2), ReceiptState(2, None, 4)


@pytest.mark.parametrize(
    ("is_confirmed", "states", "expected"),
    [
        (True, [HELD, TRANSFERRED], set()),
        (True, [TRANSFERRED, TRANSFERRED], {"proof_model"}),
        (True, [HELD, HELD], {"proof_model"}),
        (False, [HELD, TRANSFERRED], {"write_model"}),
    ],
)
def test_require_two_officers_and_the_exact_delay(
    is_confirmed: bool, states: list[ReceiptState], expected: set[str]
) -> None:
    """The transfer is due at 4.5 s, between the proofs of periods 1 and 2."""
    act = replace(TRANSFER, action=Action.TRANSFER, is_confirmed=is_confirmed, expires_at_ms=60_000)
    record = create_record(
        transfer=create_submission(act, 25),
        first_proof=create_proof(1, states[0]),
        second_proof=create_proof(2, states[1]),
        final_proof=create_proof(3, TRANSFERRED),
    )
    assert set(check_record(record, Assumptions())["violations"]) == expected


def get_public_key(account: int, index: int) -> str:
    return derive_delegate_key(account, index).public_key().public_bytes_raw().hex()


def appoint_authorities(devnet: Devnet, account_count: int) -> None:
    """Adds the delegates and appoints the registrar that `record --authorities` needs."""

    def add_delegates(account: int) -> None:
        for index in [0, *OFFICER_INDEXES * (account == REGISTRAR_ACCOUNT)]:
            options = ["--delegate-key", get_public_key(account, index)]
            options += ["--operations", "order" if index else "transfer,release"]
            devnet.run_as_account(account, "delegate", "add", *options)

    keys = ",".join(get_public_key(REGISTRAR_ACCOUNT, index) for index in OFFICER_INDEXES)
    options = [f"--account={REGISTRAR_ACCOUNT}", f"--delay={REGISTRAR_DELAY_MS // 1000}s"]
    with ThreadPoolExecutor() as pool:
        additions = pool.map(add_delegates, range(account_count))
        approve_change(devnet, "registrar", f"--keys={keys}", *options)
        list(additions)


class Operators:
    """Kills the operators of `devnet` and starts them again, until `stack` is closed."""

    def __init__(self, devnet: Devnet, stack: ExitStack) -> None:
        self.devnet, self.stack = devnet, stack
        self.pids = [operator["pid"] for operator in devnet.read_registry()["operators"]]

    def restart_operators(self, indexes: range, erases_data: bool) -> None:
        for index in indexes:
            os.kill(self.pids[index], signal.SIGKILL)
        time.sleep(1)
        for index in indexes:
            config_file = self.devnet.directory / f"operator-{index}" / "config.toml"
            if erases_data:
                config = tomllib.loads(config_file.read_text())
                shutil.rmtree(config_file.parent / config["data_directory"])
            command = [self.devnet.binary, "node", f"--config={config_file}"]
            process = self.stack.enter_context(subprocess.Popen(command))
            self.stack.callback(process.kill)
            self.pids[index] = process.pid


def test_record_authorities_through_a_wipe_and_a_kill_of_all_operators(
    tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    caplog.set_level(logging.INFO, "vidalia_checker")
    record_file = tmp_path / "record.jsonl.xz"
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        devnet = stack.enter_context(start_devnet(tmp_path, accounts=ACCOUNT_COUNT))
        appoint_authorities(devnet, ACCOUNT_COUNT)
        operators = Operators(devnet, stack)
        options = [f"--registry={devnet.registry_file}", f"--output={record_file}"]
        options += ["--authorities", "--seconds=18", "--rate=40", "--receipt-count=48"]
        recording = pool.submit(run_command, ["record", *options])
        wait_until("writes start", lambda: "writes start" in caplog.text)
        time.sleep(2)
        operators.restart_operators(range(1, 2), erases_data=True)
        time.sleep(5)
        halt_ms = int(1000 * time.time())
        operators.restart_operators(range(OPERATOR_COUNT), erases_data=False)
        assert recording.result() == 0
    record = read_record(record_file)
    assumptions = Assumptions(exempt_intervals_ms=((halt_ms, record.trailer.audit_start_ms),))
    assert check_record(record, assumptions)["violations"] == {}
    evidence = Evidence(record, assumptions)
    committed_ids = {
        request_id
        for request_id, executions in evidence.executions.items()
        if min(executions).outcome == "committed"
    }
    assert {evidence.requests[id].write.action for id in committed_ids} == {None, *Action}
    committed_keys = {
        exchange.parameters["request"][:64]
        for exchange in record.exchanges
        if exchange.route == "submit" and evidence.get_request(exchange).id in committed_ids
    }
    assert committed_keys & {get_public_key(account, 0) for account in range(ACCOUNT_COUNT)}
