#!/usr/bin/env python3
"""Prints a JSON line of this machine's cumulative counters every 0.5 s.

Usage: sample_machine.py SECONDS. `report.py` reads the output.
"""

import json
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

INTERVAL_SECONDS = 0.5
PROC = Path("/proc")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TCP_COUNTERS = ["InSegs", "OutSegs", "RetransSegs", "TCPTimeouts", "TCPLossProbes"]
UDP_COUNTERS = ["InDatagrams", "OutDatagrams"]


def read_rows(path: Path) -> list[list[str]]:
    return [line.split() for line in path.read_text().splitlines()]


def read_threads() -> dict[str, list[float]]:
    """Returns, for each thread name of Vidalia's processes, the seconds running and runnable."""
    seconds: defaultdict[str, list[float]] = defaultdict(lambda: [0.0, 0.0])
    for process in PROC.glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            if not (process / "comm").read_text().startswith("vidalia"):
                continue
            for thread in (process / "task").iterdir():
                totals = seconds[(thread / "comm").read_text().strip()]
                for index, value in enumerate(read_rows(thread / "schedstat")[0][:2]):
                    totals[index] = round(totals[index] + int(value) / 1e9, 3)
    return seconds


def read_network() -> dict[str, int]:
    rows = read_rows(PROC / "net/snmp") + read_rows(PROC / "net/netstat")
    counters = {
        name: int(value)
        for names, values in zip(rows[::2], rows[1::2], strict=True)
        for name, value in zip(names, values, strict=True)
        if name in (UDP_COUNTERS if names[0] == "Udp:" else TCP_COUNTERS)
    }
    devices = [row for row in read_rows(PROC / "net/dev")[2:] if row[0] != "lo:"]
    packets = {f"{row[0]}packets": int(row[2]) + int(row[10]) for row in devices}
    return counters | packets | {"sent_bytes": max((int(row[9]) for row in devices), default=0)}


def read_written_bytes() -> dict[str, int]:
    """Returns, for each process name, the bytes that it has made dirty or written to a disk."""
    written_bytes: defaultdict[str, int] = defaultdict(int)
    for process in PROC.glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            if count := int(dict(read_rows(process / "io"))["write_bytes:"]):
                written_bytes[(process / "comm").read_text().strip()] += count
    return written_bytes


def read_sample() -> dict[str, object]:
    cpus = [row for row in read_rows(PROC / "stat")[1:] if row[0].startswith("cpu")]
    disks = read_rows(PROC / "diskstats")
    return {
        "unix_ms": round(time.time() * 1000),
        "cpu_ticks": [dict(zip(CPU_STATES, map(int, row[1:]), strict=False)) for row in cpus],
        "threads": read_threads(),
        "network": read_network(),
        "disk_busy_ms": max(int(row[12]) for row in disks),
        "disk_written_bytes": max(int(row[9]) for row in disks) * 512,
        "process_written_bytes": read_written_bytes(),
        "dirty_kib": next(int(row[1]) for row in read_rows(PROC / "meminfo") if row[0] == "Dirty:"),
    }


def main() -> None:
    deadline = time.monotonic() + float(sys.argv[1])
    while time.monotonic() < deadline:
        print(json.dumps(read_sample()), flush=True)
        time.sleep(INTERVAL_SECONDS)


main()
