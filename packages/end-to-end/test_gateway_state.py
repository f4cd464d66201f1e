"""The webhooks of a gateway whose state directory is restored or missing."""

import json
import shutil
import subprocess
from pathlib import Path

from devnet import Devnet
from gateway import start_gateway, start_receiver, wait_until


def test_reuse_no_event_id_after_a_restore(devnet: Devnet, tmp_path: Path) -> None:
    state_directory, backup_directory = tmp_path / "state", tmp_path / "backup"
    with start_receiver() as receiver:
        options = [f"--state-directory={state_directory}", f"--webhook-origin={receiver.origin}"]
        with start_gateway(devnet, tmp_path, *options) as gateway:
            gateway.call_route("PUT /v1/webhooks/loans", receiver.describe_webhook(11))
            gateway.kill_process()
            shutil.copytree(state_directory, backup_directory)
            gateway.start_process()
            gateway.commit_operation(7, "pledge", 7, to=11)
            wait_until("the pledge arrives", lambda: receiver.attempts)
            gateway.kill_process()
            release_id = devnet.run_as_account(11, "release", "--receipt=7")["request_id"]
            shutil.rmtree(state_directory)
            backup_directory.rename(state_directory)
            gateway.start_process()
            wait_until("the release arrives", lambda: release_id in str(receiver.attempts))
    stored_bodies = {event_id: body for _, event_id, body, _ in reversed(receiver.attempts)}
    changes = [change for body in stored_bodies.values() for change in json.loads(body)["changes"]]
    assert release_id in [change["request_id"] for change in changes]


def test_refuse_to_start_without_the_state_volume(devnet: Devnet, tmp_path: Path) -> None:
    state_directory = tmp_path / "state"
    with start_receiver() as receiver:
        options = [f"--state-directory={state_directory}", f"--webhook-origin={receiver.origin}"]
        with start_gateway(devnet, tmp_path, *options) as gateway:
            gateway.call_route("PUT /v1/webhooks/loans", receiver.describe_webhook(12))
            gateway.kill_process()
            state_directory.rename(tmp_path / "unmounted")
            state_directory.mkdir()
            result = subprocess.run(gateway.build_command(), capture_output=True, timeout=30)
            assert result.returncode == 2
            assert b"mount its volume" in result.stdout + result.stderr
            (tmp_path / "unmounted").replace(state_directory)
            gateway.start_process()
            gateway.call_route("GET /v1/webhooks/loans")

            gateway.kill_process()
            shutil.rmtree(state_directory)
            (record_file,) = tmp_path.glob("token.state-*")
            record_file.unlink()
            gateway.start_process()
            gateway.call_route("GET /v1/webhooks/loans", status=404)
