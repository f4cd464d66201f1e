"""A lender's report, with its evidence: the portfolio proof and the title of each collateral.

Usage: python borrowing_base.py REGISTRY_FILE ACCOUNT OUTPUT_DIRECTORY
"""

import sys
from collections import Counter
from pathlib import Path

from vidalia import (
    Client,
    RefusedError,
    format_json,
    get_commodity_name,
    list_collateral,
    parse_account_id,
)

registry_file, account, output_directory = sys.argv[1:]
Path(output_directory).mkdir(exist_ok=True)
totals: Counter[str] = Counter()
receipts_without_title: list[int] = []
with Client(Path(registry_file).read_bytes()) as client:
    portfolio = client.fetch_portfolio(parse_account_id(account))
    period = portfolio.receipts.checkpoint.period
    Path(output_directory, "portfolio.json").write_text(format_json(portfolio))
    locks = client.fetch_pledge_locks(portfolio.account, portfolio.receipts.state)
    for holding in list_collateral(portfolio, locks):
        receipt = holding.receipt
        totals[f"{get_commodity_name(receipt.commodity)} {receipt.unit}"] += receipt.quantity
        try:
            title = client.fetch_title(receipt.id, period=client.fetch_checkpoint().period)
        except RefusedError as error:
            # Operators that prune their history have no title of an older receipt.
            if error.code != "period_expired":
                raise
            receipts_without_title.append(receipt.id)
            continue
        Path(output_directory, f"title-{receipt.id}.json").write_text(format_json(title.proof))
print(
    format_json(
        {"period": period, "totals": totals, "receipts_without_title": receipts_without_title}
    )
)
