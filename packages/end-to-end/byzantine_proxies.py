"""Proxies of a local cluster, of which a third falsify lists, history and the change feed."""

import hashlib
import json
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from threading import Lock

import httpx

from operator_proxy import forward_call, start_proxy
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
    """For each route, the first `f` operators with an answer to falsify are the faulty ones.

    A fixed set would let a client that picks operators at random pass without meeting one.
    """

    def __init__(self, fault_limit: int, routes: tuple[str, ...]) -> None:
        self.forgery_counts: Counter[str] = Counter()
        self._fault_limit, self._lock = fault_limit, Lock()
        self._faulty_urls: dict[str, set[str]] = {route: set() for route in routes}

    def _edit_content(self, api_url: str, path: str, content: bytes) -> bytes:
        with self._lock:
            for route, faulty_urls in self._faulty_urls.items():
                if route in path and len(faulty_urls | {api_url}) <= self._fault_limit:
                    _falsify_answer(route, answer := json.loads(content))
                    if answer != json.loads(content):
                        faulty_urls.add(api_url)
                        self.forgery_counts[route] += 1
                        return json.dumps(answer).encode()
        return content

    def answer_call(self, http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        response = forward_call(http, path.replace(_DIGEST_PARAMETER, ""), body)
        content = response.content
        if response.is_success and "json" in response.headers["content-type"]:
            content = self._edit_content(str(http.base_url), path, content)
            if _DIGEST_PARAMETER in path:
                content = json.dumps({"digest": hashlib.sha256(content).hexdigest()}).encode()
        return httpx.Response(response.status_code, content=content)


@contextmanager
def start_proxies(
    registry: JsonObject, registry_file: Path, fault_limit: int, routes: tuple[str, ...] = _ROUTES
) -> Iterator[ByzantineProxies]:
    """Writes `registry` to `registry_file`, with a proxy in place of each operator."""
    proxies = ByzantineProxies(fault_limit, routes)
    with start_proxy(registry, proxies.answer_call) as proxied_registry:
        registry_file.write_text(json.dumps(proxied_registry))
        yield proxies
