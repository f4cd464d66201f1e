"""The recording client against real operator processes and unresponsive sockets."""

import json
import socket
from pathlib import Path

import pytest

from devnet import OPERATOR_COUNT, start_devnet
from record_builder import create_record
from vidalia_checker.__main__ import run_command
from vidalia_checker.evidence import Assumptions, Evidence
from vidalia_checker.protocol import Json
from vidalia_checker.record import read_record
from vidalia_checker.report import check_record


def record_with_failed_operators(registry: Json, record_file: Path, *options: str) -> int:
    """Appends an operator that never responds and one that refuses connections, and records."""
    with socket.create_server(("127.0.0.1", 0)) as paused_socket, socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        for server in (paused_socket, closed_socket):
            registry["operators"].append({"api_url": f"http://127.0.0.1:{server.getsockname()[1]}"})
        registry_file = record_file.with_name("registry.json")
        registry_file.write_text(json.dumps(registry))
        return run_command(
            ["record", f"--registry={registry_file}", f"--output={record_file}", *options]
        )


def test_record_devnet_with_failover(tmp_path: Path) -> None:
    record_file = tmp_path / "record.jsonl.xz"
    with start_devnet(tmp_path) as devnet:
        options = ("--seconds=6", "--partition=2/3")
        assert (
            record_with_failed_operators(
                devnet.read_registry(), record_file, *options, "--timeout-seconds=10"
            )
            == 0
        )
    record = read_record(record_file)
    assumptions = Assumptions(stopped_operators=frozenset({OPERATOR_COUNT, OPERATOR_COUNT + 1}))
    report = check_record(record, assumptions)
    assert (report["violations"], set(report["block_proof_count"])) == ({}, {"min_height", "nonce"})
    assert check_record(record, Assumptions())["violations"]["operator_recovery"]["count"] == 2
    requests = Evidence(record, assumptions).requests.values()
    assert {request.write.receipt % 3 for request in requests} == {2}
    assert any(request.write.confirmer is not None for request in requests)


def test_report_unreachable_registry(tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    registry = {"group_public_key": create_record().header.group_public_key, "operators": []}
    record_file = tmp_path / "record.jsonl.xz"
    assert record_with_failed_operators(registry, record_file, "--timeout-seconds=1") == 3
    assert "no valid proof of receipt 0" in capsys.readouterr().err
    assert run_command(["check", str(record_file)]) == 2
