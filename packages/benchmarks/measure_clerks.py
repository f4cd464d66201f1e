"""Times `export` and `issue` at a site with retired receipts. Prints a JSON line for each run.

The receipts are issued and cancelled by requests, because `issue` reads no generated ones.
"""

import argparse
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from devnet import Devnet, start_devnet
from programs import CommandError, run_command
from vidalia import AccountKey, Cancel, Client, VersionedReceipt

OPERATION_COUNT = 250
CLERK_COUNT = 5
TICKET = ["--holder=1", "--commodity=corn", "--grade=2", "--quantity=1t"]


def import_receipts(devnet: Devnet, first: int, count: int) -> None:
    rows = (f"N-{number},0,corn,2,1,t,2024-10-14\n" for number in range(first, first + count))
    book_file = devnet.directory.with_name("book.csv")
    header = "receipt_number,holder,commodity,grade,quantity,unit,issue_date\n"
    book_file.write_text(header + "".join(rows))
    assert devnet.run_as_account(0, "import", book_file)["issued_count"] == count


def cancel_receipts(devnet: Devnet, ids: range) -> None:
    key = AccountKey.parse_file(devnet.write_key_file(0).read_bytes())
    requests = [
        [Cancel(VersionedReceipt(receipt, 0)) for receipt in ids[start : start + OPERATION_COUNT]]
        for start in range(0, len(ids), OPERATION_COUNT)
    ]
    with Client(devnet.read_registry()) as client:
        results = client.submit_operations(key, requests)
    assert not any(isinstance(result, Exception) for result in results)


def time_command(*command: object) -> float | None:
    """Returns the seconds that `command` takes, or None if it fails."""
    start_s = time.monotonic()
    try:
        run_command(*command)
    except CommandError:
        return None
    return round(time.monotonic() - start_s, 2)


def measure_client(devnet: Devnet, binary: str, ticket_count: int) -> dict[str, object]:
    registry, key_file = f"--registry={devnet.registry_file}", devnet.write_key_file(0)
    with TemporaryDirectory() as directory:
        new_key_file = shutil.copy(key_file, directory)

        def issue_ticket(_: int) -> float | None:
            options = [f"--key={new_key_file}", f"--receipt-number=W-{time.time_ns()}", *TICKET]
            return time_command(binary, "issue", registry, *options)

        export_file = Path(directory, "export.csv")
        with ThreadPoolExecutor(CLERK_COUNT) as clerks:
            return {
                "export_s": time_command(
                    binary, "export", registry, "--site=0", "--output", export_file
                ),
                "first_issue_s": issue_ticket(0),
                "simultaneous_issues_s": list(clerks.map(issue_ticket, range(CLERK_COUNT))),
                "continuous_issues_s": list(clerks.map(issue_ticket, range(ticket_count))),
            }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="a release build of vidalia")
    parser.add_argument("--other-client", help="another vidalia, whose commands run alternately")
    parser.add_argument("--active", type=int, default=500_000)
    parser.add_argument("--retired", type=int, nargs="+", default=[0, 800_000], help="ascending")
    parser.add_argument("--tickets", type=int, default=50, help="of five clerks who do not pause")
    parser.add_argument("--runs", type=int, default=3)
    settings = parser.parse_args()
    with TemporaryDirectory() as root, start_devnet(Path(root), settings.binary) as cluster:
        import_receipts(cluster, 0, settings.active)
        for done_count, retired_count in zip(
            [0, *settings.retired], settings.retired, strict=False
        ):
            if new_count := retired_count - done_count:
                with Client(cluster.read_registry()) as reader:
                    first_id = reader.fetch_block_proof([]).proof.state.receipts.size
                import_receipts(cluster, settings.active + done_count, new_count)
                cancel_receipts(cluster, range(first_id, first_id + new_count))
            for client_binary in filter(
                None, [settings.binary, settings.other_client] * settings.runs
            ):
                report = measure_client(cluster, client_binary, settings.tickets)
                print(
                    json.dumps({"client": client_binary, "retired": retired_count, **report}),
                    flush=True,
                )
