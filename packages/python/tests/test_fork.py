"""A client that a child process inherits."""

import json
import multiprocessing
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest

from mock_operators import NOW_MS, build_registry
from vectors import TEXTS
from vidalia import Client

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


class PortHandler(BaseHTTPRequestHandler):
    """Keeps connections open, and states the client's port as the version of receipt 5."""

    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        body = json.dumps({"receipts": [{"id": 5, "version": self.client_address[1]}]}).encode()
        self.send_response_only(200)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture(name="client")
def provide_client() -> Iterator[Client]:
    with ThreadingHTTPServer(("127.0.0.1", 0), PortHandler) as server:
        Thread(target=server.serve_forever, args=[0.01]).start()
        registry = build_registry([f"http://127.0.0.1:{server.server_port}"])
        with Client(registry, get_time_ms=lambda: NOW_MS) as client:
            yield client
        server.shutdown()


def run_in_child(compute_value: Callable[[], int]) -> int:
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    context.Process(target=lambda: sender.send(compute_value()), daemon=True).start()
    assert receiver.poll(60), "the child returned no value"
    return int(receiver.recv())


def test_share_no_connection_with_child(client: Client) -> None:
    def fetch_local_port() -> int:
        return client.fetch_versions([5])[0].version

    parent_port = fetch_local_port()
    assert run_in_child(fetch_local_port) != parent_port
    assert fetch_local_port() == parent_port


def test_wait_for_no_lock_of_parent_and_keep_known_period(client: Client) -> None:
    def use_client() -> int:
        client.fetch_versions([5])
        client.verifier.verify_checkpoint(TEXTS["checkpoint"])
        return client._reader.known_period

    client._reader.record_period(7)
    with client._pool.listed._pool_lock, client.verifier._group_key._lock:
        assert run_in_child(use_client) == 7
