"""A title continues at a later checkpoint when operators no longer keep that of its first page."""

import json
from collections.abc import Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from urllib.parse import parse_qs, urlsplit

import httpx
import pytest

from devnet import Devnet
from programs import Application, JsonObject
from vidalia import AccountKey, Client

ACCOUNT, RECEIPT, TRANSFER_COUNT = 75, 875, 140


@pytest.fixture(scope="module")
def expiring_registry(devnet: Devnet) -> Iterator[JsonObject]:
    """Its one operator serves only one page of a title for each period."""
    registry, used_periods = devnet.read_registry(), set()
    key = AccountKey.parse_file(devnet.write_key_file(ACCOUNT).read_bytes())
    with Client(registry) as client:
        for _ in range(TRANSFER_COUNT):
            client.transfer_receipt(key, RECEIPT, ACCOUNT)
    http = httpx.Client(base_url=registry["operators"][0]["api_url"], trust_env=False, timeout=60)

    def forward_call(path: str) -> tuple[int, bytes]:
        if "/title" not in path:
            return (response := http.get(path)).status_code, response.content
        period = int(parse_qs(urlsplit(path).query).get("period", ["0"])[0])
        if period in used_periods:
            http.get(f"/v1/checkpoints/{period + 1}?wait_ms=30000")
            return 410, json.dumps({"code": "period_expired", "message": ""}).encode()
        if (response := http.get(path)).is_success:
            used_periods.add(response.json()["current"]["checkpoint"]["period"])
        return response.status_code, response.content

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            with suppress(OSError):
                status, content = forward_call(self.path)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(content)

    with http, ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        yield registry | {"operators": [{"api_url": f"http://127.0.0.1:{server.server_port}"}]}
        server.shutdown()


def test_fetch_title_across_expired_periods_in_python(expiring_registry: JsonObject) -> None:
    with Client(expiring_registry) as client:
        assert len(client.fetch_title(RECEIPT).changes) == TRANSFER_COUNT


def test_fetch_title_across_expired_periods_in_javascript(
    expiring_registry: JsonObject, applications: dict[str, Application]
) -> None:
    source = f"""
        import {{ Client }} from "vidalia-client";
        const title = await new Client({json.dumps(expiring_registry)}).fetchTitle({RECEIPT});
        console.log(String(title.changes.length));
    """
    assert applications["javascript"].run_source(source) == f"{TRANSFER_COUNT}\n"
