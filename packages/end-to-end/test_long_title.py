"""A title continues at a later checkpoint when operators no longer keep that of its first page."""

import json
from collections.abc import Iterator
from urllib.parse import parse_qs, urlsplit

import httpx
import pytest

from devnet import Devnet
from operator_proxy import build_refusal, start_proxy
from programs import Application, JsonObject
from vidalia import AccountKey, Client

ACCOUNT, RECEIPT, TRANSFER_COUNT = 75, 875, 140


@pytest.fixture(scope="module")
def expiring_registry(devnet: Devnet) -> Iterator[JsonObject]:
    """Its operators serve only one page of a title for each period."""
    registry, used_periods = devnet.read_registry(), set()
    key = AccountKey.parse_file(devnet.write_key_file(ACCOUNT).read_bytes())
    with Client(registry) as client:
        for _ in range(TRANSFER_COUNT):
            client.transfer_receipt(key, RECEIPT, ACCOUNT)

    def expire_periods(http: httpx.Client, path: str, _: bytes) -> httpx.Response:
        if "/title" not in path:
            return http.get(path)
        period = int(parse_qs(urlsplit(path).query).get("period", ["0"])[0])
        if period in used_periods:
            http.get(f"/v1/checkpoints/{period + 1}?wait_ms=30000")
            return build_refusal("period_expired")
        if (response := http.get(path)).is_success:
            used_periods.add(response.json()["current"]["checkpoint"]["period"])
        return response

    with start_proxy(registry, expire_periods) as proxied_registry:
        yield proxied_registry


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
