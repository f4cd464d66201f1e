"""A registry whose only operator is a function of the test."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import httpx

from programs import JsonObject

CallHandler = Callable[[httpx.Client, str, bytes], httpx.Response]
"""Gets a client of a real operator, and the path and body of a call."""


@contextmanager
def start_proxy(registry: JsonObject, handle_call: CallHandler) -> Iterator[JsonObject]:
    """Returns `registry` with one operator, which answers with `handle_call`."""
    api_url, headers = registry["operators"][0]["api_url"], {"content-type": "application/json"}
    http = httpx.Client(base_url=api_url, headers=headers, trust_env=False, timeout=60)

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with suppress(OSError):
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                response = handle_call(http, self.path, body)
                self.send_response(response.status_code)
                self.end_headers()
                self.wfile.write(response.content)

        def do_POST(self) -> None:
            self.do_GET()

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    with http, Server(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield registry | {"operators": [{"api_url": f"http://127.0.0.1:{server.server_port}"}]}
        finally:
            server.shutdown()
