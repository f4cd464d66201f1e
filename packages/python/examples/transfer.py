"""Usage: python transfer.py REGISTRY_FILE KEY_FILE RECEIPT ACCOUNT [PROOF_FILE]"""

import sys
from pathlib import Path

from vidalia import AccountKey, Client, format_json, parse_account_id

registry_file, key_file, receipt, account, *proof_file = sys.argv[1:]
key = AccountKey.parse_file(Path(key_file).read_bytes())
with Client(Path(registry_file).read_bytes()) as client:
    write = client.transfer_with_proof(key, int(receipt), parse_account_id(account))
print(format_json(write.acknowledgment))
if proof_file:
    Path(*proof_file).write_text(format_json(write.proof), encoding="utf-8")
