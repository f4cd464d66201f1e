"""Times `issue` for five clerks behind proxies that delay it. Prints a JSON line for each run.

The operators have no delay between them. A proxy holds each submission for `--ordering-ms` instead.
"""

import argparse
import asyncio
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from threading import Thread

from devnet import Devnet, start_devnet
from measure_clerks import CLERK_COUNT, TICKET, time_command
from vidalia import AccountKey, Client, Transfer, VersionedReceipt

_IDLE_S = 4
"""After this time the latest checkpoint includes every ticket."""
_copies: set[asyncio.Future[tuple[None, None]]] = set()
"""The event loop keeps only weak references to tasks."""


async def copy_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float, ordering_s: float
) -> None:
    loop, due_s = asyncio.get_running_loop(), 0.0
    with suppress(OSError):
        while data := await reader.read(65_536):
            extra_s = ordering_s if data.startswith(b"POST /v1/requests") else 0
            due_s = max(due_s + 1e-6, loop.time() + delay_s + extra_s)
            loop.call_at(due_s, writer.write, data)
    loop.call_at(due_s + 1e-6, writer.close)


async def serve_connection(
    port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    delay_s = settings.round_trip_ms / 2_000
    # The TCP handshake takes a round trip.
    await asyncio.sleep(2 * delay_s)
    upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", port)
    copy = asyncio.gather(
        copy_bytes(reader, upstream_writer, delay_s, settings.ordering_ms / 1_000),
        copy_bytes(upstream_reader, writer, delay_s, 0),
    )
    _copies.add(copy)
    copy.add_done_callback(_copies.discard)


def start_proxies(devnet: Devnet) -> None:
    """Replaces each URL in the registry file by that of a proxy."""
    loop, registry = asyncio.new_event_loop(), devnet.read_registry()
    for operator in registry["operators"]:
        serve = partial(serve_connection, int(operator["api_url"].rpartition(":")[2]))
        server = loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", 0))
        operator["api_url"] = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    Thread(target=loop.run_forever, daemon=True).start()
    devnet.registry_file.write_text(json.dumps(registry))


def measure_acknowledgment(devnet: Devnet, account: int) -> float:
    """Returns the median seconds of a transfer by `account`, which has made none."""
    key, durations_s = AccountKey.parse_file(devnet.write_key_file(account).read_bytes()), []
    with Client(devnet.read_registry()) as client:
        for version in range(9):
            start_s, transfer = (
                time.monotonic(),
                Transfer(VersionedReceipt(account, version), account),
            )
            [result] = client.submit_operations(key, [[transfer]])
            assert not isinstance(result, Exception), result
            durations_s.append(time.monotonic() - start_s)
    return round(median(durations_s), 2)


def measure_client(devnet: Devnet, binary: str) -> dict[str, object]:
    options = [f"--registry={devnet.registry_file}", f"--key={devnet.write_key_file(0)}", *TICKET]

    def issue_ticket(_: int) -> float | None:
        return time_command(binary, "issue", f"--receipt-number=W-{time.time_ns()}", *options)

    report: dict[str, object] = {}
    with ThreadPoolExecutor(CLERK_COUNT) as clerks:
        for name, count in [("alone_s", 1), ("simultaneous_s", CLERK_COUNT), ("continuous_s", 50)]:
            time.sleep(_IDLE_S)
            report[name] = list(clerks.map(issue_ticket, range(count)))
    return report


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, help="a build of vidalia")
    parser.add_argument("--other-client", help="another vidalia, whose commands run alternately")
    parser.add_argument("--round-trip-ms", type=int, default=80)
    parser.add_argument("--ordering-ms", type=int, default=200)
    parser.add_argument("--runs", type=int, default=3)
    settings = parser.parse_args()
    binaries = filter(None, [settings.binary, settings.other_client] * settings.runs)
    with TemporaryDirectory() as root, start_devnet(Path(root), settings.binary) as cluster:
        start_proxies(cluster)
        for run_number, client_binary in enumerate(binaries, start=1):
            result = {
                "client": client_binary,
                "acknowledgment_s": measure_acknowledgment(cluster, run_number),
                **measure_client(cluster, client_binary),
                "load_average": round(os.getloadavg()[0]),
            }
            print(json.dumps(result), flush=True)
