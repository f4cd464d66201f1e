"""Reads the output of `sample_machine.py`."""

import json
import lzma
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = 100
# The columns of /proc/stat in which a core runs nothing of this machine.
UNUSED_STATES = ("idle", "iowait", "steal")


def flatten_sample(sample: dict[str, Any]) -> dict[str, float]:
    cores = sample["cpu_ticks"]
    counters = {
        f"Machine: {state}, cores": sum(core[state] for core in cores) / TICKS_PER_SECOND
        for state in UNUSED_STATES
    }
    ticks = (count for core in cores for state, count in core.items() if state not in UNUSED_STATES)
    counters["Machine: busy, cores"] = sum(ticks) / TICKS_PER_SECOND
    threads = sample["threads"]
    counters["Operator: running, cores"] = sum(running for running, _ in threads.values())
    for name, (running, runnable) in threads.items():
        counters[f"Thread {name}: running, cores"] = running
        counters[f"Thread {name}: waiting for a core"] = runnable
    for name, count in sample["network"].items():
        counters[f"Network: {name}/s"] = count
    counters["Disk: busy fraction"] = sample["disk_busy_ms"] / 1000
    counters["Disk: written MB/s"] = sample["disk_written_bytes"] / 1e6
    return counters


def read_rates(path: Path, start_ms: float, end_ms: float) -> dict[str, float]:
    """Returns the increase of each counter per second between `start_ms` and `end_ms`."""
    with lzma.open(path, "rt") as lines:
        samples = [item for item in map(json.loads, lines) if start_ms <= item["unix_ms"] <= end_ms]
    seconds = (samples[-1]["unix_ms"] - samples[0]["unix_ms"]) / 1000
    first, last = flatten_sample(samples[0]), flatten_sample(samples[-1])
    return {name: (value - first.get(name, 0)) / seconds for name, value in last.items()}
