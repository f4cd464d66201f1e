"""Times a new process that streams and verifies a portfolio. Prints a JSON line for each run.

It needs GNU time.
"""

import argparse
import asyncio
import json
import os
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Thread

from devnet import Devnet, start_devnet
from programs import CommandError, JsonObject, run_command

ONE_WAY_DELAY_S = 0.02
ACCOUNT = 1
JAVASCRIPT_SOURCE = """
import { readFileSync } from "node:fs";
import { Client } from "vidalia-client";
const [file, account, period] = process.argv.slice(1);
let count = 0;
const recordPage = (holdings) => void (count += holdings.length);
await new Client(readFileSync(file)).streamPortfolio(+account, recordPage, { period: +period });
console.log(`{"receipt_count": ${count}}`);
"""
PYTHON_SOURCE = """
import json, sys
from vidalia import Client
file, account, period = sys.argv[1:]
counts = []
Client(open(file).read()).stream_portfolio(
    int(account), lambda holdings, _: counts.append(len(holdings)), period=int(period)
)
print(json.dumps({"receipt_count": sum(counts)}))
"""


async def copy_with_delay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(ONE_WAY_DELAY_S, writer.write, data)
    await asyncio.sleep(ONE_WAY_DELAY_S)
    writer.close()


def write_delayed_registry(devnet: Devnet) -> Path:
    """Returns a registry file with a proxy for each operator. They run until the process ends."""
    loop, registry, copies = asyncio.new_event_loop(), devnet.read_registry(), []

    async def serve_connection(
        port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", port)
        copies.append(
            asyncio.gather(
                copy_with_delay(reader, upstream_writer), copy_with_delay(upstream_reader, writer)
            )
        )

    for operator in registry["operators"]:
        origin, port = operator["api_url"].rsplit(":", 1)
        server = loop.run_until_complete(
            asyncio.start_server(partial(serve_connection, int(port)), "127.0.0.1", 0)
        )
        operator["api_url"] = f"{origin}:{server.sockets[0].getsockname()[1]}"
    Thread(target=loop.run_forever, daemon=True).start()
    path = devnet.directory.with_name("registry.json")
    path.write_text(json.dumps(registry))
    return path


def measure_command(command: list[object], usage_file: Path, portfolio_size: int) -> JsonObject:
    report: JsonObject = {"load_average": round(os.getloadavg()[0])}
    try:
        output = json.loads(run_command("time", "-f", "%e %U %S %M", "-o", usage_file, *command))
        assert (output.get("receipt_count") or len(output["receipts"])) == portfolio_size
    except CommandError as error:
        report["error"] = str(error)[-400:]
    duration_s, user_s, system_s, peak_kb = map(float, usage_file.read_text().split()[-4:])
    usage = {"cpu_s": round(user_s + system_s, 1), "peak_mb": round(peak_kb / 1e3)}
    return report | {"duration_s": duration_s} | usage


def measure_clients(
    devnet: Devnet, registry_file: Path, portfolio_size: int, names: list[str], run_count: int
) -> None:
    proof_file, usage_file = devnet.directory / "proof.json", devnet.directory / "usage"
    key = devnet.read_registry()["group_public_key"]
    holdings = [devnet.binary, "holdings", "--registry", registry_file, "--output", proof_file]
    # The first counts exist two periods after the first checkpoint.
    time.sleep(8)
    period = 0
    for name in run_count * names:
        if name != "verify":
            # Both checkpoints of this period are signed, so no run waits for one.
            period = int(time.time()) // 2 - 3
        options = ["--account", ACCOUNT, "--period", period, "--json"]
        arguments = [registry_file, ACCOUNT, period]
        commands: dict[str, list[object]] = {
            "holdings": [*holdings, *options],
            "verify": [devnet.binary, "verify", proof_file, "--group-key", key, *options],
            "javascript": ["node", "--input-type=module", "--eval", JAVASCRIPT_SOURCE, *arguments],
            "python": [sys.executable, "-c", PYTHON_SOURCE, *arguments],
        }
        report = measure_command(commands[name], usage_file, portfolio_size)
        if name == "verify":
            report["file_mb"] = proof_file.stat().st_size / 1e6
        print(json.dumps({"name": name} | report), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--binary",
        required=True,
        type=lambda text: str(Path(text).resolve()),
        help="a release build of vidalia",
    )
    parser.add_argument("--receipts", type=int, default=1_000_000, help="in the registry")
    parser.add_argument("--portfolio-size", type=int, default=5_000, help="a divisor of --receipts")
    parser.add_argument("--terms-bytes", type=int, default=470)
    parser.add_argument("--no-proxy", action="store_true", help="add no round trip of 40 ms")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--packages", nargs="*", default=["javascript", "python"])
    settings = parser.parse_args()
    sizes = {
        "receipts": settings.receipts,
        "accounts": settings.receipts // settings.portfolio_size,
        "terms-bytes": settings.terms_bytes,
    }
    with (
        TemporaryDirectory() as directory,
        start_devnet(Path(directory), settings.binary, **sizes) as cluster,
    ):
        measure_clients(
            cluster,
            cluster.registry_file if settings.no_proxy else write_delayed_registry(cluster),
            settings.portfolio_size,
            ["holdings", "verify", *settings.packages],
            settings.runs,
        )
