"""One independent transfer for each receipt.

Usage: python transfer_many.py REGISTRY_FILE KEY_FILE ACCOUNT RECEIPT...
"""

import json
import sys
from pathlib import Path

from vidalia import AccountKey, Client, Transfer, parse_account_id

registry_file, key_file, account, *receipts = sys.argv[1:]
key, to = AccountKey.parse_file(Path(key_file).read_bytes()), parse_account_id(account)
with Client(Path(registry_file).read_bytes()) as client:
    versions = client.fetch_versions(list(map(int, receipts)))
    results = client.submit_operations(key, [[Transfer(receipt, to)] for receipt in versions])
errors = [str(result) for result in results if isinstance(result, Exception)]
print(json.dumps({"committed_count": len(receipts) - len(errors), "errors": errors}))
