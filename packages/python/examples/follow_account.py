"""Reads an account's changes since a saved portfolio proof, and reconciles them with a new one.

Usage: python follow_account.py REGISTRY_FILE ACCOUNT PORTFOLIO_FILE PERIOD
"""

import sys
from pathlib import Path

from vidalia import AccountTracker, Client, format_json, parse_account_id

registry_file, account, portfolio_file, period = sys.argv[1:]
with Client(Path(registry_file).read_bytes()) as client:
    portfolio = client.verifier.verify_portfolio_proof(
        Path(portfolio_file).read_bytes(), parse_account_id(account), period=int(period)
    )
    tracker = AccountTracker.from_portfolio(portfolio)
    # A service repeats this call, and stores the result with the tracker's fields.
    update = client.poll_account(tracker)
    reconciliation = client.reconcile_account(tracker)
report = {
    "changes": update.changes + reconciliation.changes,
    "site_changes": update.site_changes + reconciliation.site_changes,
    "mismatches": reconciliation.mismatches,
}
print(format_json(report))
