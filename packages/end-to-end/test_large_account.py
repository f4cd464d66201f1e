"""A portfolio with more receipts than one page of ids."""

import json
from pathlib import Path

import httpx

from devnet import start_devnet
from operator_proxy import forward_call, start_proxy
from programs import Application
from vidalia import Client

RECEIPT_COUNT = 65_536 + 300


def test_stream_every_receipt_in_order(
    applications: dict[str, Application], tmp_path: Path
) -> None:
    forged_paths: list[str] = []

    def omit_second_listing(http: httpx.Client, path: str, body: bytes) -> httpx.Response:
        response = forward_call(http, path, body)
        if "cursor=65536" not in path or path in forged_paths:
            return response
        forged_paths.append(path)
        return httpx.Response(200, json=response.json() | {"receipts": [], "next_cursor": None})

    sizes = {"receipts": RECEIPT_COUNT, "accounts": 1, "terms-bytes": 64}
    with (
        start_devnet(tmp_path, None, **sizes) as devnet,
        start_proxy(devnet.read_registry(), omit_second_listing) as registry,
        Client(registry) as client,
    ):
        ids: list[int] = []
        proof = client.stream_portfolio(
            0, lambda holdings, _: ids.extend(item.receipt.id for item in holdings)
        )
        assert (ids, proof.receipts.pages) == (list(range(RECEIPT_COUNT)), ())
        source = f"""
            import {{ Client, formatJson }} from "vidalia-client";
            const [client, ids] = [new Client({json.dumps(registry)}), []];
            await client.streamPortfolio(0, async (holdings) => {{
              await null;
              ids.push(...holdings.map(({{ receipt }}) => receipt.id));
            }});
            console.log(formatJson(ids));
        """
        assert json.loads(applications["javascript"].run_source(source)) == ids
    assert len(forged_paths) == 2
