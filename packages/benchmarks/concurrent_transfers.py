"""Transfers each receipt by its own call of one shared client.

Usage: python concurrent_transfers.py THREAD_COUNT REGISTRY_FILE KEY_FILE ACCOUNT RECEIPT...
"""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from vidalia import AccountKey, Client

thread_count, registry_file, key_file, account, *receipts = sys.argv[1:]
key = AccountKey.parse_file(Path(key_file).read_bytes())
with (
    Client(Path(registry_file).read_bytes()) as client,
    ThreadPoolExecutor(int(thread_count)) as executor,
):
    transfer_receipt = partial(client.transfer_receipt, key, to=int(account))
    acknowledgments = list(executor.map(transfer_receipt, map(int, receipts)))
print(json.dumps({"committed_count": len(acknowledgments)}))
