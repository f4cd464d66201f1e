"""A lender's check, which is right whatever the device's clock says. It prints the block proof.

Usage: python verify_pledge.py REGISTRY_FILE RECEIPT PLEDGEE
"""

import sys
from pathlib import Path

from vidalia import Client, format_json, parse_account_id

registry_file, receipt, pledgee = sys.argv[1:]
with Client(Path(registry_file).read_bytes()) as client:
    [verified] = client.check_block_collateral([int(receipt)], parse_account_id(pledgee))
print(format_json(verified.proof))
