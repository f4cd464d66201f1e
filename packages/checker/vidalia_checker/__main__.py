"""Records a client's exchanges with a test registry, or checks a record against the promises."""

import argparse
import asyncio
import json
import logging
import resource
import sys
from pathlib import Path

from .evidence import Assumptions
from .record import Header, read_record
from .recorder import RecordOptions, record_run
from .report import check_record

DEAL_FRACTION = 0.3


def parse_positive_integer(text: str) -> int:
    if int(text) <= 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, actual {text}")
    return int(text)


def parse_partition(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise argparse.ArgumentTypeError(f"expected I/N with 0 <= I < N, actual {text}")
    return index, count


def parse_interval(text: str) -> tuple[int, int]:
    start_ms, end_ms = (int(1000 * float(part)) for part in text.split(":"))
    if start_ms > end_ms:
        raise argparse.ArgumentTypeError(f"expected START:END with START <= END, actual {text}")
    return start_ms, end_ms


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="vidalia_checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="run the client and write a record")
    record.add_argument("--registry", type=Path, required=True, help="registry file")
    record.add_argument("--output", type=Path, required=True, help="record file (.jsonl.xz)")
    record.add_argument(
        "--partition",
        type=parse_partition,
        default=(0, 1),
        metavar="I/N",
        help="write only receipts whose id modulo N is I; no other client may write them",
    )
    record.add_argument("--no-deals", action="store_true", help="for protocol versions below 4")
    record.add_argument(
        "--authorities", action="store_true", help="also write as delegates and as the registrar"
    )
    for name, default, description in (
        ("--seconds", 60, "duration of the writes"),
        ("--rate", 10, "workload steps per second, at most"),
        ("--receipt-count", 32, "number of receipts to write"),
        ("--timeout-seconds", 180, "timeout of the initial proofs and of the final audit"),
    ):
        record.add_argument(
            name, type=parse_positive_integer, default=default, help=f"{description} ({default})"
        )
    check = commands.add_parser("check", help="check a record and print a JSON report")
    check.add_argument("record_file", type=Path)
    check.add_argument(
        "--exempt",
        type=parse_interval,
        nargs="+",
        action="extend",
        default=[],
        metavar="START:END",
        help="intervals in Unix seconds in which progress is not promised",
    )
    for name, description in (
        ("--lying-operators", "operators whose invalid or unsigned responses are ignored"),
        ("--stopped-operators", "operators that need not recover"),
    ):
        check.add_argument(name, type=int, nargs="+", default=[], metavar="INDEX", help=description)
    return parser


def read_registry(path: Path) -> Header:
    try:
        registry = json.loads(path.read_bytes())
        urls = [operator["api_url"] for operator in registry["operators"]]
        if not urls:
            raise ValueError("operators is empty")
        return Header(registry["group_public_key"], urls)
    except (KeyError, TypeError, ValueError) as error:
        raise ValueError(f"{path} is not a registry file: {error!r}") from error


def run_command(argument_list: list[str]) -> int:
    """Returns 0 on success, 1 for a violation, 2 for invalid input and 3 for a timeout."""
    arguments = create_parser().parse_args(argument_list)
    try:
        if arguments.command == "record":
            options = RecordOptions(
                1000 * arguments.seconds,
                arguments.rate,
                arguments.receipt_count,
                arguments.partition,
                1000 * arguments.timeout_seconds,
                0 if arguments.no_deals else DEAL_FRACTION,
                arguments.authorities,
            )
            asyncio.run(record_run(read_registry(arguments.registry), options, arguments.output))
            return 0
        assumptions = Assumptions(
            tuple(arguments.exempt),
            frozenset(arguments.lying_operators),
            frozenset(arguments.stopped_operators),
        )
        report = check_record(read_record(arguments.record_file), assumptions)
    except (OSError, ValueError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 3 if isinstance(error, TimeoutError) else 2
    print(json.dumps(report, indent=1))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(message)s")
    # Calls to 100 paused operators hold more sockets than the usual soft limit of 1,024.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    sys.exit(run_command(sys.argv[1:]))
