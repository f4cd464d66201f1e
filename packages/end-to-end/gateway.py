"""A `vidalia gateway` process, and a receiver of its webhooks."""

import base64
import hmac
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread
from typing import TypeVar

import httpx
import schemathesis
from nacl.signing import SigningKey

from devnet import Devnet
from programs import JsonObject, run_command

TOKEN = "0123456789abcdef" * 4
TIMEOUT_S = 90
"""Bounds a hang; no test asserts a latency."""
Value = TypeVar("Value")


def wait_until(description: str, get_value: Callable[[], Value | None]) -> Value:
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.05)
    return value


class Gateway:
    def __init__(self, devnet: Devnet, directory: Path, options: list[str]) -> None:
        self.devnet, self.directory, self.options = devnet, directory, options
        self.token_file, self.log_file = directory / "token", directory / "gateway.log"
        self.token_file.write_text(TOKEN + "\n")
        self._keys: dict[int, SigningKey] = {}

    def send_call(
        self, request_line: str, body: object = None, authorization: str = f"Bearer {TOKEN}"
    ) -> httpx.Response:
        """Each call has its own client: a shared pool closes sockets that other threads use."""
        method, path = request_line.split(" ")
        headers = {"authorization": authorization}
        with httpx.Client(headers=headers, verify=False, trust_env=False) as http:
            return http.request(method, self.url + path, json=body, timeout=TIMEOUT_S)

    def build_command(self) -> list[str]:
        options = [f"--token-file={self.token_file}", "--listen-address=127.0.0.1:0", "--json"]
        return [self.devnet.binary, "gateway", *options, *self.options]

    def start_process(self) -> None:
        with self.log_file.open("w") as log:
            self.process = subprocess.Popen(self.build_command(), stderr=log)

        def find_address() -> str | None:
            assert self.process.poll() is None, self.log_file.read_text()
            lines = self.log_file.read_text().split("\n")[:-1]
            return json.loads(lines[0])["fields"]["address"] if lines else None

        self.url = f"http://{wait_until('the gateway listens', find_address)}"
        wait_until("the gateway is ready", lambda: self.send_call("GET /readyz").is_success)
        self._description = schemathesis.openapi.from_dict(
            self.send_call("GET /v1/openapi.json").json()
        )

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def call_route(self, request_line: str, body: object = None, status: int = 200) -> JsonObject:
        """Also checks the answer against the gateway's description."""
        response = self.send_call(request_line, body)
        assert response.status_code == status, response.text[:2_000]
        if status in (200, 409):
            operation = self._description.find_operation_by_path(*request_line.split(" "))
            assert operation, request_line
            operation.validate_response(response)
        result: JsonObject = response.json()
        return result

    def get_key(self, account: int) -> SigningKey:
        if account not in self._keys:
            seed = json.loads(self.devnet.write_key_file(account).read_text())["seed"]
            self._keys[account] = SigningKey(bytes.fromhex(seed))
        return self._keys[account]

    def describe_signer(self, account: int) -> JsonObject:
        return {"account": account, "public_key": self.get_key(account).verify_key.encode().hex()}

    def sign_message(self, account: int, message: str) -> str:
        return self.get_key(account).sign(bytes.fromhex(message)).signature.hex()

    def sign_request(self, account: int, prepared: JsonObject) -> JsonObject:
        signature = self.sign_message(account, prepared["message"])
        return {"request": prepared["request"], "signature": signature}

    def prepare_request(self, account: int, *operations: JsonObject, **fields: str) -> JsonObject:
        """Returns the body of a submission."""
        body = self.describe_signer(account) | {"operations": operations} | fields
        return self.sign_request(account, self.call_route("POST /v1/requests/prepare", body))

    def submit_request(self, body: JsonObject, status: int = 200) -> JsonObject:
        return self.call_route("POST /v1/requests/submit", body, status)

    def commit_operation(self, account: int, kind: str, receipt: int, **fields: int) -> JsonObject:
        operation = {"kind": kind, "receipt": receipt} | fields
        return self.submit_request(self.prepare_request(account, operation))

    def verify_file(self, text: str, *options: object) -> str:
        path, key = self.directory / "proof.json", self.devnet.read_registry()["group_public_key"]
        path.write_text(text)
        return run_command(self.devnet.binary, "verify", path, "--group-key", key, *options)


@contextmanager
def start_gateway(
    devnet: Devnet, directory: Path, *options: str, registry: JsonObject | None = None
) -> Iterator[Gateway]:
    directory.mkdir(exist_ok=True)
    registry_file = directory / "gateway-registry.json"
    registry_file.write_text(json.dumps(registry or devnet.read_registry()))
    gateway = Gateway(devnet, directory, [f"--registry={registry_file}", *options])
    try:
        gateway.start_process()
        yield gateway
    finally:
        gateway.kill_process()


class Receiver:
    """Records each attempt, and answers it with `get_status()`."""

    def __init__(self) -> None:
        self.origin, self.key = "", b"k" * 32
        self.attempts: list[tuple[str, str, bytes, bool]] = []
        """The path, the id and the body, and whether the signature was valid."""
        self.get_status: Callable[[], int] = lambda: 204

    def describe_webhook(self, account: int) -> JsonObject:
        secret = "whsec_" + base64.b64encode(self.key).decode()
        return {"account": account, "url": f"{self.origin}/events", "secret": secret}

    def list_events(self) -> list[JsonObject]:
        """Checks that attempts are signed, in order, and repeated unchanged."""
        attempts = list(self.attempts)
        assert all(path == "/events" and is_valid for path, _, _, is_valid in attempts)
        events = [json.loads(body) for _, _, body, _ in dict.fromkeys(attempts)]
        assert [event["sequence"] for event in events] == list(range(1, len(events) + 1))
        assert len({event_id for _, event_id, _, _ in attempts}) == len(events)
        sequences = [json.loads(body)["sequence"] for _, _, body, _ in attempts]
        assert sequences == sorted(sequences)
        return events

    def list_request_ids(self) -> list[str]:
        return [change["request_id"] for event in self.list_events() for change in event["changes"]]


@contextmanager
def start_receiver() -> Iterator[Receiver]:
    receiver = Receiver()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["content-length"]))
            event_id, timestamp = self.headers["webhook-id"], self.headers["webhook-timestamp"]
            tag = hmac.digest(receiver.key, f"{event_id}.{timestamp}.".encode() + body, "sha256")
            is_valid = self.headers["webhook-signature"] == f"v1,{base64.b64encode(tag).decode()}"
            is_valid &= abs(int(timestamp) - time.time()) < TIMEOUT_S
            receiver.attempts.append((self.path, event_id, body, is_valid))
            status = receiver.get_status()
            # A test kills the gateway during an attempt.
            with suppress(OSError):
                self.send_response(status)
                self.send_header("location", "/redirected")
                self.end_headers()

        def log_request(self, code: int | str = "", size: int | str = "") -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        receiver.origin = f"http://127.0.0.1:{server.server_port}"
        try:
            yield receiver
        finally:
            server.shutdown()
