"""A portfolio with more receipts than one page of ids."""

import json
from pathlib import Path

from devnet import start_devnet
from programs import Application
from vidalia import Client

RECEIPT_COUNT = 65_536 + 300


def test_stream_every_receipt_in_order(
    applications: dict[str, Application], tmp_path: Path
) -> None:
    sizes = {"receipts": RECEIPT_COUNT, "accounts": 1, "terms-bytes": 64}
    with start_devnet(tmp_path, None, **sizes) as devnet, Client(devnet.read_registry()) as client:
        ids: list[int] = []
        proof = client.stream_portfolio(
            0, lambda holdings, _: ids.extend(item.receipt.id for item in holdings)
        )
        assert (ids, proof.receipts.pages) == (list(range(RECEIPT_COUNT)), ())
        source = f"""
            import {{ Client, formatJson }} from "vidalia-client";
            const [client, ids] = [new Client({devnet.registry_file.read_text()}), []];
            await client.streamPortfolio(0, async (holdings) => {{
              await null;
              ids.push(...holdings.map(({{ receipt }}) => receipt.id));
            }});
            console.log(formatJson(ids));
        """
        assert json.loads(applications["javascript"].run_source(source)) == ids
