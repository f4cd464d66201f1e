"""Measures one client process against a local cluster, and prints one JSON line for each run."""

import argparse
import json
import os
import resource
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from devnet import Devnet, start_devnet
from programs import CommandError, run_command
from slow_link import SlowLink

RECEIPT_COUNT = 100_000
PROGRAMS: dict[str, tuple[int, list[object]]] = {
    "javascript": (RECEIPT_COUNT, ["node", "javascript/examples/transfer-many.mjs"]),
    "python": (RECEIPT_COUNT, [sys.executable, "python/examples/transfer_many.py"]),
    "transfer-file": (RECEIPT_COUNT, []),
    "javascript-promises": (5_000, ["node", "benchmarks/concurrent_transfers.mjs"]),
    "python-32-threads": (2_048, [sys.executable, "benchmarks/concurrent_transfers.py", 32]),
    "python-1024-threads": (2_048, [sys.executable, "benchmarks/concurrent_transfers.py", 1_024]),
}
"""The transfer count and the command of each program. It moves its own receipts to and fro."""
ACCOUNT_COUNT = len(PROGRAMS) + 1
SLOW_BITS_PER_SECOND = 2_000_000
SLOW_TRANSFER_COUNT = 10_000
SLOW_IMPORT_COUNT = 10_000
SLOW_PLEDGE_COUNT = 1_024
BUNDLE_LENGTH = 64


class Benchmark:
    def __init__(self, devnet: Devnet, link: SlowLink | None) -> None:
        self.devnet, self.link, self.failure_count = devnet, link, 0
        self.holders = {name: [index + 1, 0] for index, name in enumerate(PROGRAMS)}
        self.registry_file = devnet.directory.with_name("registry.json")
        registry = devnet.read_registry()
        if link:
            for operator in registry["operators"]:
                origin, port = operator["api_url"].rsplit(":", 1)
                operator["api_url"] = f"{origin}:{link.start_proxy(int(port))}"
        self.registry_file.write_text(json.dumps(registry))

    def read_counters(self) -> dict[str, float]:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        counters = {"duration_s": time.monotonic(), "cpu_s": usage.ru_utime + usage.ru_stime}
        if self.link:
            counters["sent_mb"] = self.link.upload.byte_count / 1e6
            counters["received_mb"] = self.link.download.byte_count / 1e6
        return counters

    def measure_command(self, name: str, command: list[object], transfer_count: int = 0) -> None:
        report: dict[str, object] = {"name": name}
        before = self.read_counters()
        try:
            output = run_command(*command, timeout_s=None)
            if transfer_count and json.loads(output)["committed_count"] != transfer_count:
                raise CommandError(f"expected {transfer_count} commits: {output[:400]}")
        except CommandError as error:
            report["error"] = str(error)[-500:]
            self.failure_count += 1
        counters = {key: value - before[key] for key, value in self.read_counters().items()}
        if transfer_count and "error" not in report:
            report["transfers_per_second"] = round(transfer_count / counters["duration_s"])
        print(
            json.dumps(report | {key: round(value, 1) for key, value in counters.items()}),
            flush=True,
        )

    def build_command(self, *arguments: object) -> list[object]:
        return [self.devnet.binary, *arguments, "--registry", self.registry_file, "--json"]

    def write_table(self, *lines: str) -> Path:
        path = self.devnet.directory.with_name("table.csv")
        path.write_text("\n".join(lines) + "\n")
        return path

    def measure_transfers(self, name: str, condition: str) -> None:
        (count, program), (holder, recipient) = PROGRAMS[name], self.holders[name]
        self.holders[name].reverse()
        count = min(count, SLOW_TRANSFER_COUNT) if self.link else count
        receipts = range(max(holder, recipient), count * ACCOUNT_COUNT, ACCOUNT_COUNT)
        key_file = self.devnet.write_key_file(holder)
        if program:
            command = [*program, self.registry_file, key_file, recipient, *receipts]
        else:
            table = self.write_table("receipt_id,to", *(f"{item},{recipient}" for item in receipts))
            command = self.build_command(name, table, "--key", key_file)
        self.measure_command(f"{name}, {condition}", command, count)

    def measure_commands(self) -> None:
        """Runs the commands with the largest messages."""
        key, output = ["--key", self.devnet.write_key_file(0)], self.devnet.directory / "output"
        table = self.write_table(
            "receipt_number,holder,commodity,grade,quantity,unit,issue_date",
            *(f"A-{index},1,corn,US No. 2,100,kg,2026-10-14" for index in range(SLOW_IMPORT_COUNT)),
        )
        entry = [
            "--receipt-number=B",
            "--holder=1",
            "--commodity=corn",
            "--grade=2",
            "--quantity=1kg",
        ]
        commands: list[list[object]] = [
            ["import", table, *key],
            ["issue", *entry, *key],
            ["holdings", "--account=1", "--limit=1000"],
            ["changes", "--limit=1000"],
            ["title", "--receipt=1"],
            ["totals"],
            ["prove", "--receipt=1", "--output", output.with_suffix(".json")],
            ["export", "--site=0", "--allow-mixed-periods", "--output", output],
        ]
        for arguments in commands:
            for cache_file in self.devnet.directory.parent.glob("*.issued"):
                cache_file.unlink()
            self.measure_command(f"{arguments[0]}, slow", self.build_command(*arguments))

    def measure_lender_commands(self) -> None:
        """Pledges receipts of account 0 to account 1, and proves them."""
        holder, output = 0, self.devnet.directory / "portfolio.json"
        receipts = range(holder, SLOW_PLEDGE_COUNT * ACCOUNT_COUNT, ACCOUNT_COUNT)
        key = ["--key", self.devnet.write_key_file(holder)]
        pledges = [f"pledge {receipt} 1" for receipt in receipts]
        commands: list[list[object]] = [
            *(
                ["bundle", *key, *pledges[start : start + BUNDLE_LENGTH]]
                for start in range(0, len(pledges), BUNDLE_LENGTH)
            ),
            ["collateral", "--pledgee=1", "--receipt", *receipts],
            ["holdings", "--account", holder, "--output", output],
        ]
        for arguments in commands:
            self.measure_command(f"{arguments[0]}, lender, slow", self.build_command(*arguments))

    def measure_governance_commands(self) -> None:
        url = json.loads(self.registry_file.read_text())["operators"][0]["api_url"]

        def build_command(operator: int, *arguments: object) -> list[object]:
            config = self.devnet.directory / f"operator-{operator}" / "config.toml"
            options = ["--config", config, "--url", url, "--json"]
            return [self.devnet.binary, "governance", arguments[0], *options, *arguments[1:]]

        self.measure_command("governance propose, slow", build_command(0, "propose", "refresh"))
        proposal = json.loads(run_command(*build_command(0, "list")))["proposals"][0]["id"]
        commands: list[list[object]] = [
            ["list"],
            ["approve", proposal],
            ["withdraw", proposal],
            ["export", "--directory", self.devnet.directory / "governance"],
        ]
        for arguments in commands:
            self.measure_command(f"governance {arguments[0]}, slow", build_command(1, *arguments))


@contextmanager
def freeze_operators(devnet: Devnet) -> Iterator[None]:
    operators = devnet.read_registry()["operators"]
    process_ids = [operator["pid"] for operator in operators[: (len(operators) - 1) // 3]]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="a release build of vidalia")
    parser.add_argument("--operators", type=int, default=7)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--programs", nargs="*", choices=PROGRAMS, default=list(PROGRAMS))
    parser.add_argument(
        "--slow-link",
        action="store_true",
        help="limit the client to 2 Mbit/s, and run further commands",
    )
    options = parser.parse_args()
    link = SlowLink(SLOW_BITS_PER_SECOND) if options.slow_link else None
    sizes = {
        "operators": options.operators,
        "receipts": ACCOUNT_COUNT * (SLOW_TRANSFER_COUNT if link else RECEIPT_COUNT),
        "accounts": ACCOUNT_COUNT,
    }
    with (
        TemporaryDirectory() as directory,
        start_devnet(Path(directory), str(options.binary.resolve()), **sizes) as devnet,
    ):
        benchmark, names = Benchmark(devnet, link), options.runs * options.programs
        if link:
            benchmark.measure_governance_commands()
            benchmark.measure_lender_commands()
        for name in names:
            benchmark.measure_transfers(name, "slow" if link else "healthy")
        if link:
            benchmark.measure_commands()
        else:
            with freeze_operators(devnet):
                for name in names:
                    benchmark.measure_transfers(name, "frozen")
    return int(benchmark.failure_count > 0)


if __name__ == "__main__":
    sys.exit(run_benchmark())
