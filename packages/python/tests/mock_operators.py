"""Operators on loopback that give scripted responses."""

import gzip
import json
import re
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event, Thread
from typing import Any

import pytest

from mock_committee import PERIOD, build_committee_proof, sign_answer
from vectors import TEXTS, VECTORS
from vidalia import Client, SignedRequest

Reply = tuple[int, str] | None
"""A status and a body, or None for no response. A batch gets the body as its list of results."""
Script = list[Reply]
"""An operator's replies in order; the last one repeats."""
Routes = dict[str, Script]
"""An operator's script for each path; any other path gets `not_found`."""
Responder = Callable[[str, bytes], Reply]
"""Returns the reply to a URL and a request body."""
Behavior = Script | Routes | Responder
ClientFactory = Callable[..., Client]

PROOF = TEXTS["pledged"]
NOW_MS = 900_000_000 * 2_000 + 1_499
"""Within the period of `PROOF`."""
PROOF_PATH = "/v1/receipts/2/proof"
REQUEST = SignedRequest(
    *(bytes.fromhex(VECTORS["requests"][0][name]) for name in ["id", "encoding"])
)
HISTORY_PATH = f"/v1/requests/{REQUEST.id.hex()}/history"
COMMITTEE_PATH = "/v1/committee/proof"
EXPIRED_HISTORY = {"result": None, "first_timestamp_ms": 0, "last_timestamp_ms": 2 * NOW_MS}
"""The answer that `REQUEST` has expired."""


def build_refusal(code: str) -> Reply:
    return 400, json.dumps({"code": code, "message": "refused"})


def build_refused_status(code: str) -> Reply:
    """Returns the status of one request of a batch."""
    return 200, json.dumps({"status": "refused", "error": {"code": code, "message": "refused"}})


def build_acknowledgment(text: str) -> Reply:
    return 200, f'{{"status":"acknowledged","acknowledgment":{text}}}'


NOT_READY = build_refusal("not_ready")
"""The first reply of an operator that must answer after the others, whatever the order."""
LAGGING: Reply = 429, json.dumps({"code": "overloaded", "message": "behind"})


def report_time(unix_ms: int) -> Routes:
    return {"/v1/status": [(200, json.dumps({"unix_ms": unix_ms}))]}


def report_history(answer: object, *earlier_replies: Reply) -> Routes:
    return {HISTORY_PATH: [*earlier_replies, (200, json.dumps(answer))]}


def select_script(behavior: Behavior, url: str, body: bytes) -> Script:
    if callable(behavior):
        return [behavior(url, body)]
    path, _, query = url.partition("?")
    if isinstance(behavior, list):
        return report_time(NOW_MS).get(path, behavior)
    if path == PROOF_PATH and "max_age_ms=" not in query:
        return [build_refusal("malformed_request")]
    return behavior.get(path, [build_refusal("not_found")])


def start_operator(
    stack: ExitStack, behavior: Behavior, signer: int | None, default_routes: Routes
) -> str:
    """`signer` is the id of the identity key. `default_routes` yield only to other `Routes`."""
    shutdown = Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            content = self.rfile.read(int(self.headers.get("content-length", 0)))
            url = re.sub("[?&]answer_nonce=[0-9a-f]{32}$", "", self.path)
            path = url.partition("?")[0]
            is_default = path in default_routes and not (
                isinstance(behavior, dict) and path in behavior
            )
            script = select_script(default_routes if is_default else behavior, url, content)
            reply = script.pop(0) if len(script) > 1 else script[0]
            if reply is None:
                shutdown.wait()
                return
            with suppress(ConnectionError):
                self.send_response_only(reply[0])
                self.send_header("content-encoding", "gzip")
                if reply == LAGGING:
                    self.send_header("vidalia-lagging", "1")
                self.end_headers()
                is_batch = "/requests/batch" in self.path and reply[0] < 400
                body = (f'{{"results":[{reply[1]}]}}' if is_batch else reply[1]).encode()
                if signer is not None and url != self.path and body.endswith(b"}"):
                    call = f"{self.command} {self.path} J".encode() + content
                    body = sign_answer(signer, call, reply[0], body)
                self.wfile.write(gzip.compress(body))

        do_POST = do_GET  # noqa: N815

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    server = stack.enter_context(Server(("127.0.0.1", 0), Handler))
    Thread(target=server.serve_forever, args=[0.01]).start()
    stack.callback(server.shutdown)
    stack.callback(shutdown.set)
    return f"http://127.0.0.1:{server.server_port}"


def build_registry(api_urls: list[str]) -> dict[str, object]:
    return {
        "group_public_key": VECTORS["group_key"],
        "operators": [{"api_url": api_url} for api_url in api_urls],
    }


def start_registry(
    stack: ExitStack,
    behaviors: Sequence[Behavior],
    *,
    signers: Sequence[int | None] | None = None,
    members: Sequence[int] | None = None,
    listed: Sequence[int] | None = None,
    committee_period: int = PERIOD,
    next_members: Sequence[int] = (),
) -> dict[str, object]:
    """By default each operator signs with the key of its index, is a member and is listed.

    After one proof for each operator, further ones have the `next_members`, if any.
    """
    indexes, routes = range(len(behaviors)), Routes()
    api_urls = [
        start_operator(stack, behavior, signer, routes)
        for behavior, signer in zip(behaviors, signers or indexes, strict=True)
    ]
    member_urls = {index: api_urls[index] for index in members or indexes}
    routes[COMMITTEE_PATH] = [(200, build_committee_proof(member_urls, committee_period))]
    if next_members:
        proof = build_committee_proof(
            dict(zip(next_members, api_urls, strict=True)), committee_period + 1
        )
        routes[COMMITTEE_PATH] = [*routes[COMMITTEE_PATH] * len(api_urls), (200, proof)]
    return build_registry([api_urls[index] for index in listed or indexes])


@pytest.fixture(name="create_client")
def provide_client_factory() -> Iterator[ClientFactory]:
    with ExitStack() as stack:

        def create_client(
            *behaviors: Behavior,
            mirrors: tuple[Behavior, ...] = (),
            timeout_s: float = 20,
            clock_error_ms: int = 0,
            record_request: Callable[[SignedRequest], object] | None = None,
            **options: Any,  # noqa: ANN401
        ) -> Client:
            """`options` are those of `start_registry`."""
            registry = start_registry(stack, behaviors, **options)
            registry["mirrors"] = [
                {"api_url": start_operator(stack, mirror, None, {})} for mirror in mirrors
            ]
            client = Client(
                registry,
                timeout_s=timeout_s,
                get_time_ms=lambda: NOW_MS + clock_error_ms,
                record_request=record_request,
            )
            return stack.enter_context(client)

        yield create_client
