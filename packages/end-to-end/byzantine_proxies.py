"""Proxies of a local cluster, of which a third falsify lists, history and the change feed."""

import hashlib
import json
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Lock, Thread

import httpx

from programs import JsonObject

_ROUTES = ("/portfolio", "/proofs/batch", "/title", "/requests/", "/changes")
_DIGEST_PARAMETER = "&digest=true"


def _falsify_answer(route: str, answer: JsonObject) -> None:
    match route:
        case "/portfolio":
            # The list keeps its length and its order.
            answer["receipts"] = [0, *answer["receipts"][:-1]]
        case "/proofs/batch":
            for site in answer["pages"][0]["sites"]:
                site["limits"]["is_active"] = True
        case "/title":
            del answer["requests"][0]
        case "/requests/":
            answer["request"]["result"]["outcome"] = "not_holder"
        case "/changes":
            answer["changes"] = [
                change for change in answer["changes"] if change["kind"] != "release"
            ]


class ByzantineProxies:
    """For each route, the first `f` operators that a client asks are the faulty ones.

    A fixed set would let a client that picks operators at random pass without meeting one.
    """

    def __init__(self, fault_limit: int, routes: tuple[str, ...], http: httpx.Client) -> None:
        self.forgery_counts: Counter[str] = Counter()
        self._fault_limit, self._http, self._lock = fault_limit, http, Lock()
        self._faulty_urls: dict[str, set[str]] = {route: set() for route in routes}

    def _edit_content(self, api_url: str, path: str, content: bytes) -> bytes:
        with self._lock:
            for route, faulty_urls in self._faulty_urls.items():
                if route in path and len(faulty_urls | {api_url}) <= self._fault_limit:
                    faulty_urls.add(api_url)
                    _falsify_answer(route, answer := json.loads(content))
                    if answer != json.loads(content):
                        self.forgery_counts[route] += 1
                        return json.dumps(answer).encode()
        return content

    def forward_call(self, api_url: str, call: BaseHTTPRequestHandler) -> None:
        body = call.rfile.read(int(call.headers.get("content-length", 0)))
        url = api_url + call.path.replace(_DIGEST_PARAMETER, "")
        headers = {"content-type": call.headers.get("content-type", "application/json")}
        response = self._http.request(call.command, url, content=body, headers=headers)
        content = response.content
        if response.is_success and "json" in response.headers["content-type"]:
            content = self._edit_content(api_url, call.path, content)
            if _DIGEST_PARAMETER in call.path:
                content = json.dumps({"digest": hashlib.sha256(content).hexdigest()}).encode()
        call.send_response(response.status_code)
        call.end_headers()
        call.wfile.write(content)


def _create_server(proxies: ByzantineProxies, api_url: str) -> ThreadingHTTPServer:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with suppress(OSError, httpx.HTTPError):  # A client abandons its hedged calls.
                proxies.forward_call(api_url, self)

        def do_POST(self) -> None:
            self.do_GET()

        def log_request(self, code: int | str = "", size: int | str = "") -> None:
            pass

    return ThreadingHTTPServer(("127.0.0.1", 0), Handler)


@contextmanager
def start_proxies(
    registry: JsonObject, registry_file: Path, fault_limit: int, routes: tuple[str, ...] = _ROUTES
) -> Iterator[ByzantineProxies]:
    """Writes `registry` to `registry_file`, with a proxy in place of each operator."""
    with ExitStack() as stack:
        http = stack.enter_context(httpx.Client(trust_env=False, timeout=60))
        proxies, operators = ByzantineProxies(fault_limit, routes, http), []
        for operator in registry["operators"]:
            server = stack.enter_context(_create_server(proxies, operator["api_url"]))
            Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
            stack.callback(server.shutdown)
            operators.append({"api_url": f"http://127.0.0.1:{server.server_port}"})
        registry_file.write_text(json.dumps(registry | {"operators": operators}))
        yield proxies
