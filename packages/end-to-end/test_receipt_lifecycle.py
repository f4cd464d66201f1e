"""One receipt, from a warehouse's old book to the delivery of its grain."""

import json
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from devnet import Devnet
from programs import Application, CommandError, verify_in_browser
from vidalia import Client, VerifyError, format_account_id, get_period, get_unix_ms

WAREHOUSE, FARMER, TRADER, BANK = 0, 50, 51, 52
BOOK = f"""receipt_number,holder,commodity,grade,quantity,unit,issue_date
A-0017,{FARMER},corn,US No. 2,25401.2,kg,2026-10-14
"""


@pytest.fixture
def client(devnet: Devnet) -> Iterator[Client]:
    with Client(devnet.registry_file.read_bytes()) as opened:
        yield opened


def get_current_period() -> int:
    return get_period(get_unix_ms())


def import_receipt(devnet: Devnet, client: Client, directory: Path) -> int:
    """Imports `BOOK`, and returns the id of its receipt."""
    receipt = client.fetch_proof(0, min_period=get_current_period()).state.receipts.size
    book_file = directory / "book.csv"
    book_file.write_text(BOOK)
    assert devnet.run_as_account(WAREHOUSE, "import", book_file)["issued_count"] == 1
    proof = client.fetch_proof(receipt, holder=FARMER, min_period=get_current_period())
    assert json.loads(proof.terms.text)["receipt_number"] == "A-0017"
    return receipt


def test_follow_receipt_from_import_to_cancellation(
    devnet: Devnet,
    client: Client,
    applications: dict[str, Application],
    page_file: Path,
    tmp_path: Path,
) -> None:
    receipt = import_receipt(devnet, client, tmp_path)
    devnet.run_as_account(FARMER, "transfer", "--receipt", receipt, "--to", TRADER)
    devnet.run_as_account(TRADER, "pledge", "--receipt", receipt, "--to", BANK)

    for application in applications.values():
        proof = application.run_example("verify_pledge", devnet.registry_file, receipt, BANK)
        proved = proof["pages"][0]["receipts"][0]
        assert (proved["holder"], proved["pledgee"], proved["quantity"]) == (
            TRADER,
            BANK,
            25_401_200,
        )
    if "VIDALIA_SKIP_BROWSER" not in os.environ:
        shown = verify_in_browser(page_file, receipt=receipt, pledgee=BANK)
        assert [shown[label] for label in ["tone", "Holder", "Pledgee", "Grain", "Quantity"]] == [
            "valid",
            format_account_id(TRADER),
            format_account_id(BANK),
            "corn",
            "25401.2 kg",
        ]
    with pytest.raises(CommandError, match=r'"outcome": ?"pledged"'):
        devnet.run_as_account(TRADER, "transfer", "--receipt", receipt, "--to", FARMER)

    devnet.run_as_account(BANK, "release", "--receipt", receipt)
    for application in applications.values():
        with pytest.raises(CommandError, match=f"expected pledgee {BANK}"):
            application.run_example("verify_pledge", devnet.registry_file, receipt, BANK)

    split = devnet.run_as_account(TRADER, "split", "--receipt", receipt, "--parts", "10t")
    delivered, remainder = split["receipts"]
    devnet.run_as_account(TRADER, "transfer", "--receipt", delivered, "--to", WAREHOUSE)
    devnet.run_as_account(WAREHOUSE, "cancel", "--receipt", delivered)

    cancelled = client.fetch_proof(delivered, min_period=get_current_period()).receipt
    assert (cancelled.status, cancelled.quantity) == ("cancelled", 10_000_000)
    assert client.fetch_proof(remainder, holder=TRADER).receipt.quantity == 15_401_200
    with pytest.raises(VerifyError, match="expected status active, got split"):
        client.fetch_proof(receipt, holder=TRADER)
