"""A registry whose operators are functions of the test, with the identity keys of real ones."""

import json
import re
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from hashlib import sha256
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread, local

import httpx
from nacl.signing import SigningKey

from programs import JsonObject

CallHandler = Callable[[httpx.Client, str, bytes], httpx.Response]
"""Gets a client of a real operator, and the path without its nonce and the body of a call."""
_CONTENT_TYPES = {"J": "application/json", "B": "application/octet-stream"}
_current_call = local()


def is_signed_call() -> bool:
    """Returns whether the call of the running `CallHandler` has a nonce."""
    return bool(_current_call.has_nonce)


def forward_call(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
    return http.post(path, content=body) if body else http.get(path)


def build_refusal(code: str) -> httpx.Response:
    return httpx.Response(400, json={"code": code, "message": ""})


def _read_identity_key(operator: JsonObject) -> SigningKey:
    config_file = Path(operator["config_file"])
    directory = config_file.parent / tomllib.loads(config_file.read_text())["secrets_directory"]
    # The file ends with the seed of the identity key, the vote key and a 4-byte checksum.
    return SigningKey((directory / "identity.secret").read_bytes()[-68:-36])


def _start_server(
    stack: ExitStack, registry_id: bytes, operator: JsonObject, handle_call: CallHandler
) -> str:
    key, options = _read_identity_key(operator), {"base_url": operator["api_url"], "timeout": 60}
    clients = {
        name: stack.enter_context(
            httpx.Client(headers={"content-type": content_type}, trust_env=False, **options)
        )
        for name, content_type in _CONTENT_TYPES.items()
    }

    def sign_answer(call: bytes, status: int, content: bytes) -> bytes:
        statement = sha256(call).digest() + status.to_bytes(2, "little") + sha256(content).digest()
        signature = key.sign(b"\x0evidalia/ans/v1" + registry_id + statement).signature
        fields = json.dumps((key.verify_key.encode() + signature).hex())
        return content[:-1] + f',"answer_signature":{fields}}}'.encode()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            # A client abandons its hedged calls, which may outlast the proxy.
            with suppress(OSError, httpx.HTTPError):
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                name = "B" if self.headers.get("content-type") == _CONTENT_TYPES["B"] else "J"
                path = re.sub("[?&]answer_nonce=[0-9a-f]{32}$", "", self.path)
                _current_call.has_nonce = path != self.path
                response = handle_call(clients[name], path, body)
                content = response.content
                if path != self.path and content.endswith(b"}"):
                    call = f"{self.command} {self.path} {name}".encode() + body
                    content = sign_answer(call, response.status_code, content)
                self.send_response(response.status_code)
                self.end_headers()
                self.wfile.write(content)

        def do_POST(self) -> None:
            self.do_GET()

        def log_request(self, code: int | str = "", size: int | str = "") -> None:
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    server = stack.enter_context(Server(("127.0.0.1", 0), Handler))
    Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
    stack.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


@contextmanager
def start_proxy(
    registry: JsonObject, handle_call: CallHandler, indexes: Sequence[int] | None = None
) -> Iterator[JsonObject]:
    """Returns `registry` with a proxy for the operator at each of `indexes`, by default for all."""
    operators, registry_id = registry["operators"], bytes.fromhex(registry["registry_id"])
    with ExitStack() as stack:
        api_urls = [
            _start_server(stack, registry_id, operators[index], handle_call)
            for index in indexes or range(len(operators))
        ]
        yield registry | {"operators": [{"api_url": api_url} for api_url in api_urls]}
