"""One operator cannot take the resources of a client."""

import json
import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from threading import Event, Thread

import pytest

from mock_operators import build_registry
from vidalia import Client, RefusedError, UnavailableError

ServerFactory = Callable[[Callable[[socket.socket, bytes], None]], str]
CHECKPOINT_PERIOD = 1


@pytest.fixture
def start_server() -> Iterator[ServerFactory]:
    """The factory takes a handler of a connection and its first bytes, and returns a URL."""
    with ExitStack() as stack:

        def start_listener(handle_call: Callable[[socket.socket, bytes], None]) -> str:
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))

            def accept_connections() -> None:
                with suppress(OSError):
                    while True:
                        with listener.accept()[0] as connection:
                            handle_call(connection, connection.recv(65_536))

            Thread(target=accept_connections, daemon=True).start()
            return f"http://127.0.0.1:{listener.getsockname()[1]}"

        yield start_listener


@pytest.mark.parametrize("is_long_poll", [False, True])
@pytest.mark.parametrize("header", [b"x-padding: ", b"content-length: 8000\r\n\r\n"])
def test_close_abandoned_call_of_slow_response(
    start_server: ServerFactory, monkeypatch: pytest.MonkeyPatch, header: bytes, is_long_poll: bool
) -> None:
    is_closed = Event()

    def send_slowly(connection: socket.socket, _: bytes) -> None:
        with suppress(ConnectionError):
            connection.sendall(b"HTTP/1.1 200 OK\r\n" + header)
            while not is_closed.wait(0.05):
                connection.sendall(b"x")
        is_closed.set()

    client = Client(build_registry([start_server(send_slowly)]), timeout_s=1)
    if is_long_poll:
        monkeypatch.setattr("vidalia.failover.driver.WAIT_MS", 0)
        client._pool.listed.wait_for_any_response("/v1/changes")
    else:
        with pytest.raises(UnavailableError):
            client.fetch_checkpoint(CHECKPOINT_PERIOD)
    assert is_closed.wait(10)


def build_recorder(calls: list[bytes]) -> Callable[[socket.socket, bytes], None]:
    def record_call(connection: socket.socket, call: bytes) -> None:
        calls.append(call.lower())
        head = b"HTTP/1.1 400 Bad Request\r\nset-cookie: a=b\r\nconnection: close\r\n\r\n"
        connection.sendall(head + json.dumps({"code": "not_found", "message": ""}).encode())

    return record_call


def fail_read(client: Client) -> None:
    with pytest.raises((RefusedError, UnavailableError)):
        client.fetch_checkpoint(CHECKPOINT_PERIOD)


def test_send_no_cookie(start_server: ServerFactory) -> None:
    calls: list[bytes] = []
    client = Client(build_registry([start_server(build_recorder(calls))]), timeout_s=0.5)
    while len(calls) < 2:
        fail_read(client)
    assert not any(b"cookie" in call for call in calls)


@pytest.mark.parametrize(
    ("scheme", "variables", "is_proxied"),
    [
        ("http", ["http_proxy", "https_proxy", "all_proxy"], False),
        ("https", ["https_proxy"], True),
        ("https", ["https_proxy", "no_proxy"], False),
    ],
)
def test_use_proxy_only_for_https(
    start_server: ServerFactory,
    monkeypatch: pytest.MonkeyPatch,
    scheme: str,
    variables: list[str],
    is_proxied: bool,
) -> None:
    proxy_calls: list[bytes] = []
    proxy_url = start_server(build_recorder(proxy_calls))
    api_url = start_server(build_recorder([])).replace("http", scheme)
    monkeypatch.delenv("NO_PROXY", raising=False)
    monkeypatch.delenv("no_proxy", raising=False)
    for name in variables:
        monkeypatch.setenv(name, "127.0.0.1" if name == "no_proxy" else proxy_url)
    fail_read(Client(build_registry([api_url]), timeout_s=1))
    assert bool(proxy_calls) == is_proxied
