"""`vidalia gateway` with operators that stop or lie, receivers that fail, and kill -9."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event

import httpx

from byzantine_proxies import start_proxies
from devnet import Devnet, start_devnet
from gateway import TIMEOUT_S, start_gateway, start_receiver, wait_until
from operator_proxy import CallHandler, build_refusal, forward_call, start_proxy
from programs import JsonObject
from test_borrowing_base import approve_change

SHORT_TIMEOUT = "--timeout-seconds=4"


@contextmanager
def start_switchable_proxies(devnet: Devnet) -> Iterator[tuple[JsonObject, dict[str, CallHandler]]]:
    """Returns a registry, and the handlers that replace the operators on parts of paths."""
    handlers: dict[str, CallHandler] = {}

    def handle_call(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        matches = [handler for part, handler in list(handlers.items()) if part in path]
        return (matches or [forward_call])[0](http, path, body)

    with start_proxy(devnet.read_registry(), handle_call) as registry:
        yield registry, handlers


def test_return_no_replayed_or_forged_record(devnet: Devnet, tmp_path: Path) -> None:
    def record_answer(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        recorded.append(forward_call(http, path, body))
        return recorded[-1]

    def forge_answer(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        """Replaces the id and the holder in the record of receipt 7."""
        content = forward_call(http, path, body).content
        actual, forged = (bytes([7, *[0] * 7, holder, 0, 0, 0]) for holder in (8, 7))
        forgeries.extend([path] * (actual in content))
        return httpx.Response(200, content=content.replace(actual, forged))

    def forge_three_answers(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        return (forge_answer if len(forgeries) < 3 else forward_call)(http, path, body)

    recorded: list[httpx.Response] = []
    forgeries: list[str] = []
    with (
        start_switchable_proxies(devnet) as (registry, handlers),
        start_gateway(devnet, tmp_path, SHORT_TIMEOUT, registry=registry) as gateway,
    ):
        handlers["/proofs/block"] = record_answer
        assert gateway.call_route("GET /v1/receipts/7")["holder"] == 7
        devnet.run_as_account(7, "transfer", "--receipt=7", "--to=8")
        handlers["/proofs/block"] = forge_three_answers
        assert gateway.call_route("GET /v1/receipts/7")["holder"] == 8
        assert len(forgeries) >= 3
        handlers["/proofs/block"] = lambda *_: recorded[0]
        assert gateway.call_route("GET /v1/receipts/7", status=503)["code"] == "unavailable"
        handlers["/proofs/block"] = forge_answer
        gateway.call_route("POST /v1/checks/unencumbered", {"receipts": [7], "holder": 7}, 503)


def test_see_a_transfer_that_a_recent_proof_lacks(devnet: Devnet, tmp_path: Path) -> None:
    def replay_first_answer(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        recorded.extend([] if recorded else [forward_call(http, path, body)])
        return recorded[0]

    recorded: list[httpx.Response] = []
    with (
        start_switchable_proxies(devnet) as (registry, handlers),
        start_gateway(devnet, tmp_path, registry=registry) as gateway,
    ):
        gateway.call_route("GET /v1/receipts/17")
        handlers["min_height="] = replay_first_answer
        gateway.prepare_request(17, {"kind": "transfer", "receipt": 17, "to": 19})
        devnet.run_as_account(17, "transfer", "--receipt=17", "--to=18")
        assert gateway.commit_operation(18, "transfer", 17, to=19)["outcome"] == "committed"

        recorded.clear()
        gateway.prepare_request(19, {"kind": "transfer", "receipt": 17, "to": 20})
        devnet.run_as_account(19, "transfer", "--receipt=17", "--to=21")
        assert gateway.call_route("GET /v1/receipts/17")["holder"] == 21


def test_resolve_a_request_whose_acknowledgments_were_false(devnet: Devnet, tmp_path: Path) -> None:
    def replay_first_answer(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        recorded.append(forward_call(http, path, body))
        return recorded[0]

    recorded: list[httpx.Response] = []
    with (
        start_switchable_proxies(devnet) as (registry, handlers),
        start_gateway(devnet, tmp_path, SHORT_TIMEOUT, registry=registry) as gateway,
    ):
        handlers["/requests/batch"] = replay_first_answer
        handlers["/requests/"] = lambda *_: build_refusal("not_ready")
        gateway.commit_operation(27, "transfer", 127, to=28)
        body = gateway.prepare_request(27, {"kind": "transfer", "receipt": 27, "to": 27})
        assert gateway.submit_request(body, 503)["code"] == "outcome_unknown"
        handlers.clear()
        gateway.kill_process()
        gateway.start_process()
        assert gateway.submit_request(body) == gateway.submit_request(body)
        assert gateway.call_route("GET /v1/receipts/27")["version"] == 1


def test_work_without_one_operator_and_state_nothing_without_two(tmp_path: Path) -> None:
    with (
        start_devnet(tmp_path) as devnet,
        start_gateway(devnet, tmp_path, "--timeout-seconds=8") as gateway,
    ):
        first, second = (operator["pid"] for operator in devnet.read_registry()["operators"][:2])
        try:
            os.kill(first, signal.SIGSTOP)
            gateway.commit_operation(7, "pledge", 7, to=8)
            body = gateway.prepare_request(8, {"kind": "release", "receipt": 7})
            os.kill(second, signal.SIGSTOP)
            gateway.call_route("POST /v1/checks/collateral", {"receipts": [7], "pledgee": 8}, 503)
            wait_until(
                "it is not ready", lambda: gateway.send_call("GET /readyz").status_code == 503
            )
        finally:
            os.kill(first, signal.SIGCONT)
            os.kill(second, signal.SIGCONT)
        wait_until("it is ready", lambda: gateway.send_call("GET /readyz").is_success)
        assert gateway.submit_request(body, 409)["status"] == "expired"
        assert gateway.call_route("GET /v1/receipts/7")["pledgee"] == 8


def test_deliver_in_order_through_failures_and_crashes(devnet: Devnet, tmp_path: Path) -> None:
    registry_file, state_file = tmp_path / "proxies.json", tmp_path / "state/webhooks/loans.json"
    with (
        start_receiver() as receiver,
        start_proxies(devnet.read_registry(), registry_file, 1, ("/changes",)) as proxies,
        start_gateway(
            devnet,
            tmp_path,
            f"--state-directory={tmp_path}/state",
            f"--webhook-origin={receiver.origin}",
            registry=json.loads(registry_file.read_text()),
        ) as gateway,
    ):
        webhook = receiver.describe_webhook(38)
        webhook["cursor"] = gateway.call_route("GET /v1/accounts/38/portfolio")["cursor"]
        expected = [gateway.commit_operation(37, "pledge", 37, to=38)["request_id"]]
        expected += [gateway.commit_operation(38, "release", 37)["request_id"]]
        statuses, is_killed = [307, 500], Event()
        # The third attempt stays open until the gateway is killed.
        receiver.get_status = lambda: (
            statuses.pop() if statuses else 200 * is_killed.wait(TIMEOUT_S)
        )
        gateway.call_route("PUT /v1/webhooks/loans", webhook)
        expected += [gateway.commit_operation(37, "pledge", 137, to=38)["request_id"]]
        wait_until("the third attempt arrives", lambda: len(receiver.attempts) == 3)
        status = gateway.call_route("GET /v1/webhooks/loans")
        assert (status["delivered_count"], status["failure_count"]) == (0, 2)
        assert "307" in status["last_error"]
        second = subprocess.run(gateway.build_command(), capture_output=True, timeout=TIMEOUT_S)
        assert b"another gateway" in second.stderr

        gateway.kill_process()
        is_killed.set()
        expected += [devnet.run_as_account(38, "enforce", "--receipt=137")["request_id"]]
        gateway.start_process()
        # A repeated creation does not move the position back.
        for receipt in (237, 337):
            wait_until("all have arrived", lambda: receiver.list_request_ids() == expected)
            gateway.call_route("PUT /v1/webhooks/loans", webhook)
            expected.append(gateway.commit_operation(37, "pledge", receipt, to=38)["request_id"])
            gateway.kill_process()
            gateway.start_process()
        wait_until("all have arrived", lambda: receiver.list_request_ids() == expected)
        assert receiver.attempts[:4] == receiver.attempts[:1] * 4
        assert proxies.forgery_counts["/changes"] > 0
        assert state_file.stat().st_mode & 0o077 == 0

        gateway.call_route("PUT /v1/webhooks/loans", webhook | {"account": 37}, 422)
        gateway.call_route("PUT /v1/webhooks/Loans.", webhook, 400)
        gateway.kill_process()
        state_file.write_text(state_file.read_text()[:-9])
        damaged = subprocess.run(gateway.build_command(), capture_output=True, timeout=TIMEOUT_S)
        assert (damaged.returncode, b"loans.json" in damaged.stderr) == (2, True)


def test_report_a_lost_cursor_and_a_suspension_without_skipping(tmp_path: Path) -> None:
    with (
        start_devnet(tmp_path) as devnet,
        start_receiver() as receiver,
        start_switchable_proxies(devnet) as (registry, handlers),
        start_gateway(
            devnet,
            tmp_path,
            f"--state-directory={tmp_path}/state",
            f"--webhook-origin={receiver.origin}",
            registry=registry,
        ) as gateway,
    ):
        cursor = {"cursor": gateway.call_route("GET /v1/accounts/8/portfolio")["cursor"]}
        pledge = gateway.commit_operation(7, "pledge", 7, to=8)
        handlers["/changes"] = lambda *_: build_refusal("period_expired")
        gateway.call_route("PUT /v1/webhooks/loans", receiver.describe_webhook(8) | cursor)
        assert (
            gateway.call_route("POST /v1/accounts/8/changes", cursor, 410)["code"] == "cursor_lost"
        )
        limits = ["--receipt-quota=9999", "--account-quota=999", "--capacity-tonnes=99999"]
        approve_change(devnet, "site-limits", "--site=0", "--inactive", *limits)
        wait_until("it retries", lambda: gateway.call_route("GET /v1/webhooks/loans")["last_error"])
        failed = gateway.call_route(
            "POST /v1/checks/collateral", {"receipts": [7], "pledgee": 8}, 409
        )
        assert failed["problems"][0]["code"] == "site_inactive"
        handlers.clear()
        wait_until("both arrive", lambda: any(e["site_changes"] for e in receiver.list_events()))
        lost, *events = receiver.list_events()
        assert lost["type"] == "account.cursor_lost"
        assert {event["type"] for event in events} == {"account.changes"}
        assert receiver.list_request_ids() == [pledge["request_id"]]
        assert events[-1]["site_changes"] == [{"site": 0, "is_active": False}]

        gateway.call_route("DELETE /v1/webhooks/loans")
        gateway.kill_process()
        gateway.start_process()
        gateway.call_route("GET /v1/webhooks/loans", status=404)


def test_follow_changed_urls_of_registry_file(devnet: Devnet, tmp_path: Path) -> None:
    registry_file = tmp_path / "gateway-registry.json"

    def is_served() -> bool:
        with suppress(httpx.TransportError):
            return gateway.send_call("GET /v1/receipts/47").is_success
        return False

    with (
        start_switchable_proxies(devnet) as (registry, handlers),
        start_gateway(
            devnet, tmp_path, SHORT_TIMEOUT, f"--state-directory={tmp_path}/s", registry=registry
        ) as gateway,
    ):
        registry_file.write_text("{")
        wait_until("it ignores the file", lambda: "ignored" in gateway.log_file.read_text())
        assert is_served()
        handlers["/"] = lambda *_: build_refusal("not_ready")
        registry_file.write_text(json.dumps(devnet.read_registry()))
        wait_until("it calls the new URLs", is_served)
        gateway.process.terminate()
        assert gateway.process.wait(TIMEOUT_S) == 0


def test_keep_system_roots_beside_private_authority(devnet: Devnet, tmp_path: Path) -> None:
    """An empty file replaces no root, so the client starts and finds no operator."""
    registry = devnet.read_registry() | {"operators": [{"api_url": "https://127.0.0.1:1"}]}
    (tmp_path / "registry.json").write_text(json.dumps(registry))
    (tmp_path / "authority.pem").touch()
    options = ["--registry=registry.json", "--receipt=1", "--timeout-seconds=1"]
    result = subprocess.run(
        [devnet.binary, "title", *options],
        cwd=tmp_path,
        env={"SSL_CERT_FILE": "authority.pem"},
        capture_output=True,
        timeout=TIMEOUT_S,
    )
    assert result.returncode == 3, result.stderr
