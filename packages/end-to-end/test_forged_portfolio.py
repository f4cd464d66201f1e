"""A portfolio of several pages is complete and of one state, or else its call fails."""

import json
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from textwrap import dedent
from threading import Lock

import httpx
import pytest

from devnet import start_devnet
from operator_proxy import forward_call, start_proxy
from programs import Application, JsonObject, run_command
from vidalia import AccountKey, Client

RECEIPT_COUNT = 1_200
ACCOUNT = 1
EXPECTED_IDS = list(range(ACCOUNT, RECEIPT_COUNT, 2))
"""Three pages."""

SIGNED_OMISSION = "omitted last id of the signed listing"
"""The listing that comes with the counts is right, so only the tally of the pages can detect it."""
LISTING_FORGERIES: dict[str, Callable[[list[int]], list[int]]] = {
    SIGNED_OMISSION: lambda ids: ids[:-1],
    "omitted id": lambda ids: ids[:300] + ids[301:],
    "omitted page": lambda ids: ids[:256] + ids[512:],
    "repeated id": lambda ids: [*ids[:256], ids[255], *ids[257:]],
    "reordered pages": lambda ids: ids[256:512] + ids[:256] + ids[512:],
    "foreign id": lambda ids: [*ids[:300], ids[300] - 1, *ids[301:]],
}
PAGE_FORGERIES = ["omitted", "repeated", "other page", "reordered", "earlier state", "mixed state"]


@dataclass(frozen=True)
class Registry:
    document: JsonObject
    earlier_page: JsonObject
    """A proof of the second page, from before a transfer changed one of its receipts."""


@pytest.fixture(scope="module")
def registry(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Registry]:
    sizes = {"receipts": RECEIPT_COUNT, "accounts": 2, "terms-bytes": 64}
    with (
        start_devnet(tmp_path_factory.mktemp("portfolio"), None, **sizes) as devnet,
        Client(document := devnet.read_registry()) as client,
        httpx.Client(base_url=document["operators"][0]["api_url"], trust_env=False) as http,
    ):
        path = f"/v1/proofs/batch?period={client.fetch_checkpoint().period}&wait_ms=5000"
        page = http.post(path, json={"receipts": EXPECTED_IDS[256:512]}).raise_for_status().json()
        for holder in (ACCOUNT, 0):
            key = AccountKey.parse_file(devnet.write_key_file(holder).read_text())
            client.transfer_receipt(key, EXPECTED_IDS[300], 1 - holder)
        yield Registry(document, page)


class Forger:
    """Forges the first answer to each call, or with `is_colluding` every answer."""

    def __init__(self, registry: Registry, name: str, *, is_colluding: bool) -> None:
        self._earlier_page, self._name = registry.earlier_page, name
        self._is_colluding, self._lock = is_colluding, Lock()
        self.forged_calls: set[str] = set()

    def handle_call(self, http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        response = forward_call(http, path, body)
        is_listing = self._name in LISTING_FORGERIES
        is_second_page = body.startswith(b'{"receipts":[%d,' % EXPECTED_IDS[256])
        if not response.is_success or not ("/portfolio" in path if is_listing else is_second_page):
            return response
        if self._name == SIGNED_OMISSION and "wait_ms" in path:
            return response
        with self._lock:
            if path in self.forged_calls and not self._is_colluding:
                return response
            self.forged_calls.add(path)
        document = response.json()
        if is_listing:
            document["receipts"] = LISTING_FORGERIES[self._name](document["receipts"])
        else:
            document |= self._forge_page(http, path, document["pages"])
        return httpx.Response(200, json=document)

    def _forge_page(self, http: httpx.Client, path: str, pages: list[JsonObject]) -> JsonObject:
        def fetch_pages(start: int, end: int) -> list[JsonObject]:
            body = json.dumps({"receipts": EXPECTED_IDS[start:end]}).encode()
            return list(forward_call(http, path, body).json()["pages"])

        forgeries: dict[str, Callable[[], JsonObject]] = {
            "omitted": lambda: {"pages": []},
            "repeated": lambda: {"pages": pages * 2},
            "other page": lambda: {"pages": fetch_pages(0, 256)},
            "reordered": lambda: {"pages": fetch_pages(384, 512) + fetch_pages(256, 384)},
            "earlier state": lambda: self._earlier_page,
            "mixed state": lambda: {"pages": self._earlier_page["pages"]},
        }
        return forgeries[self._name]()


def build_source(language: str, method: str, registry: JsonObject, timeout_s: int) -> str:
    """The program prints the ids and versions that it has received, and the name of its error."""
    sources = {
        "javascript": f"""
            import {{ Client, formatJson, listHoldings }} from "vidalia-client";
            const client = new Client({json.dumps(registry)}, {{ timeoutMs: {timeout_s}000 }});
            const holdings = [];
            const calls = {{
              fetch: async () => holdings.push(...listHoldings(await client.fetchPortfolio(1))),
              stream: () => client.streamPortfolio(1, (page) => void holdings.push(...page)),
            }};
            const error = await calls.{method}().then(() => null, ({{ name }}) => name);
            const receipts = holdings.map(({{ receipt }}) => [receipt.id, receipt.version]);
            console.log(formatJson([receipts, error]));
        """,
        "python": dedent(f"""
            import json
            from vidalia import Client, VidaliaError, list_holdings
            client = Client({json.dumps(registry)!r}, timeout_s={timeout_s})
            holdings, error = [], None
            calls = dict(
                fetch=lambda: holdings.extend(list_holdings(client.fetch_portfolio(1))),
                stream=lambda: client.stream_portfolio(1, lambda page, _: holdings.extend(page)),
            )
            try:
                calls["{method}"]()
            except VidaliaError as cause:
                error = type(cause).__name__
            receipts = [[item.receipt.id, item.receipt.version] for item in holdings]
            print(json.dumps([receipts, error]))
        """),
    }
    return sources[language]


@pytest.mark.parametrize("language", ["javascript", "python"])
def test_return_whole_portfolio_or_fail(
    registry: Registry, applications: dict[str, Application], language: str
) -> None:
    application = applications[language]
    first_version = registry.earlier_page["pages"][0]["receipts"][0]["version"]
    expected = [[id, first_version + 2 * (id == EXPECTED_IDS[300])] for id in EXPECTED_IDS]

    def check_case(name: str, method: str, is_colluding: bool) -> None:
        forger = Forger(registry, name, is_colluding=is_colluding)
        with start_proxy(registry.document, forger.handle_call) as proxied:
            path = application.directory / f"{name}-{method}-{is_colluding}{application.suffix}"
            path.write_text(build_source(language, method, proxied, 10 if is_colluding else 20))
            output = run_command(application.interpreter, path, directory=application.directory)
        (receipts, error), case = json.loads(output), (name, method, is_colluding)
        assert forger.forged_calls, case
        if is_colluding:
            assert error in ("UnavailableError", "VerifyError"), case
            max_count = len(expected) - 1 if name == SIGNED_OMISSION else 256
            assert receipts == expected[: min(len(receipts), max_count)], case
        else:
            assert (receipts, error) == (expected, None), case

    names = [*LISTING_FORGERIES, *PAGE_FORGERIES]
    cases = [(name, "stream", is_colluding) for name in names for is_colluding in (True, False)]
    cases += [("foreign id", "fetch", is_colluding) for is_colluding in (True, False)]
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(check_case, *zip(*cases, strict=True)))
