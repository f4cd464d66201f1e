"""One independent transfer for each receipt.

Usage: python transfer_many.py REGISTRY_FILE KEY_FILE ACCOUNT RECEIPT...
"""

import json
import sys
from pathlib import Path

from vidalia import AccountKey, Client, Transfer, parse_account_id

registry_file, key_file, account, *receipts = sys.argv[1:]
key, to = AccountKey.parse_file(Path(key_file).read_bytes()), parse_account_id(account)
errors: list[str] = []
with Client(Path(registry_file).read_bytes()) as client:
    # A request expires 20 s after it is signed, so a long list is signed in parts.
    for start in range(0, len(receipts), 10_000):
        versions = client.fetch_versions(list(map(int, receipts[start : start + 10_000])))
        requests = [client.sign_operations(key, [Transfer(receipt, to)]) for receipt in versions]
        results = client.submit_requests(requests)
        errors += [str(result) for result in results if isinstance(result, Exception)]
print(json.dumps({"committed_count": len(receipts) - len(errors), "errors": errors}))
