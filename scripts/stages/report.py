#!/usr/bin/env python3
"""Prints where the time of one cluster run went; see docs/benchmarks.md."""

import argparse
import json
import math
from bisect import bisect_left
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from operator import itemgetter
from pathlib import Path

from machines import read_rates
from tables import find_percentile, format_percentiles, print_table
from traces import Trace, align_clocks, parse_operator_id, read_trace

SIGNATURE_EVENTS = ("signature_sent", "signature_received")
REQUEST_STAGES = [
    "Submission to own batch sent",
    "To the proposal",
    "To its certificate, in the next proposal",
    "To the commit at the leader",
    "To the first block signature",
    "To the signature at the owner",
]
# Rows below this value on every machine are omitted.
MIN_RATE = 0.02
LAST_OPERATOR_COUNT = 8

FindTime = Callable[[Trace, int], float | None]


@dataclass
class Block:
    """Times on the reference clock."""

    proposed_ms: float
    certified_ms: float
    committed_ms: float
    signed_ms: float


def find_batches_time(trace: Trace, height: int) -> float | None:
    time_ms = trace.find_time(height, "proposal_sent", "proposal_received")
    return time_ms and time_ms + trace.batch_waits_ms.get(height, 0)


PHASES: dict[str, FindTime] = {
    "Has the proposal": lambda trace, height: trace.find_time(height, "proposal_received"),
    "Has its batches": find_batches_time,
    "Has sent its vote": lambda trace, height: trace.find_time(height, "vote_sent"),
    "Knows the commit": lambda trace, height: trace.find_certificate_time(height + 1),
    "Has sent its share": lambda trace, height: trace.find_time(height, "share_sent"),
    "Has the signature": lambda trace, height: trace.find_time(height, *SIGNATURE_EVENTS),
}


def list_times(traces: list[Trace], find_time: FindTime, height: int) -> list[tuple[float, int]]:
    times = ((find_time(trace, height), trace.operator) for trace in traces)
    return sorted((time_ms, operator) for time_ms, operator in times if time_ms is not None)


def list_blocks(traces: list[Trace], start_ms: float, end_ms: float) -> dict[int, Block]:
    """Returns the signed blocks that were proposed between `start_ms` and `end_ms`."""
    steps: list[FindTime] = [
        lambda trace, height: trace.find_time(height, "proposal_sent", "proposal_received"),
        Trace.find_certificate_time,
        PHASES["Knows the commit"],
        PHASES["Has the signature"],
    ]
    blocks = {}
    for height in sorted({height for trace in traces for height in trace.own_sequences}):
        times = [list_times(traces, step, height) for step in steps]
        if all(times) and start_ms <= times[0][0][0] <= end_ms:
            blocks[height] = Block(*(step_times[0][0] for step_times in times))
    return blocks


def iterate_submissions(trace: Trace) -> Iterator[tuple[float, float, int]]:
    """Yields each request's submission time, and its batch's time and sequence.

    Requests leave in the order of arrival. An owner drops copies of other lanes' requests, so those
    that two batches have passed over count as dropped, which hides part of a long backlog.
    """
    waiting = deque(time_ms for time_ms, count in trace.submissions for _ in range(count))
    for (previous_ms, _, _), (sent_ms, sequence, count) in pairwise(trace.batches):
        for _ in range(count):
            if waiting and waiting[0] <= sent_ms:
                yield waiting.popleft() - trace.offset_ms, sent_ms - trace.offset_ms, sequence
        while waiting and waiting[0] < previous_ms:
            waiting.popleft()


def print_requests(traces: list[Trace], blocks: dict[int, Block]) -> None:
    requests = []
    for trace in traces:
        ordered = sorted((sequence, height) for height, sequence in trace.own_sequences.items())
        for submitted_ms, sent_ms, sequence in iterate_submissions(trace):
            index = bisect_left(ordered, (sequence, 0))
            if index == len(ordered) or (height := ordered[index][1]) not in blocks:
                continue
            if known_ms := trace.find_time(height, *SIGNATURE_EVENTS):
                times = [submitted_ms, sent_ms, *vars(blocks[height]).values(), known_ms]
                requests.append([end - start for start, end in pairwise(times)])
    requests.sort(key=sum)
    slowest = requests[len(requests) * 99 // 100 :]
    columns: list[tuple[str, Callable[[list[float]], float]]] = [
        *((name, itemgetter(index)) for index, name in enumerate(REQUEST_STAGES)),
        ("**At the operator in all**", sum),
    ]
    rows = (
        (
            name,
            format_percentiles(list(map(select, requests)), 0.5, 0.99),
            round(sum(map(select, slowest)) / len(slowest)),
        )
        for name, select in columns
    )
    header = ["Stage", "p50; p99", "Mean of the slowest 1% of requests"]
    print_table(f"{len(requests):,} requests, ms", header, rows)


def print_phases(traces: list[Trace], blocks: dict[int, Block], quorum: int) -> None:
    ranks = [len(traces) // 2, quorum, math.ceil(0.9 * len(traces)), len(traces)]
    rows = []
    for name, find_time in PHASES.items():
        delays: list[list[float]] = [[] for _ in ranks]
        for height, block in blocks.items():
            times = list_times(traces, find_time, height)
            for rank, rank_delays in zip(ranks, delays, strict=True):
                rank_delays += [time_ms - block.proposed_ms for time_ms, _ in times[:rank][-1:]]
        rows.append([name, *(format_percentiles(values, 0.5, 0.99) for values in delays)])
    title = f"{len(blocks)} blocks: ms after the proposal, p50; p99 over blocks"
    print_table(title, ["An operator", "Half", "A quorum", "90%", "The last"], rows)


def print_jobs(traces: list[Trace], start_ms: float, end_ms: float) -> None:
    jobs: defaultdict[str, list[tuple[float, float, float]]] = defaultdict(list)
    for trace in traces:
        for name, runs in trace.jobs.items():
            jobs[name] += (run for run in runs if start_ms <= run[0] <= end_ms)
    operator_ms = len(traces) * (end_ms - start_ms)
    rows = (
        (
            name,
            f"{len(runs) / operator_ms * 1000:.2f}",
            format_percentiles([wait_ms for _, wait_ms, _ in runs], 0.5, 0.99, digits=1),
            format_percentiles([duration_ms for *_, duration_ms in runs], 0.5, 0.99, 1, digits=1),
        )
        for name, runs in sorted(jobs.items())
        if sum(duration_ms for *_, duration_ms in runs) > operator_ms / 500
    )
    header = ["Job", "Per second", "Queued: p50; p99", "Running: p50; p99; maximum"]
    print_table("Jobs of an operator, ms", header, rows)


def print_machines(traces: list[Trace], rates: dict[int, dict[str, float]]) -> None:
    leader, combiner = (
        max(traces, key=lambda trace: len(trace.times[event])).operator
        for event in ("proposal_sent", "signature_sent")
    )
    rows = []
    for name in rates[leader]:
        values = [machine.get(name, 0) for machine in rates.values()]
        cells = [find_percentile(values, fraction) for fraction in (0.5, 0.9, 1)]
        cells += [rates[leader][name], rates[combiner].get(name, 0)]
        if max(cells[1], *cells[3:]) >= MIN_RATE:
            rows.append([name, *(f"{cell:,.{0 if cell >= 10 else 2}f}" for cell in cells)])
    header = ["Machines", "Median", "90%", "Maximum", f"Leader {leader}", f"Combiner {combiner}"]
    print_table("Resources", header, rows)


def print_last_operators(
    traces: list[Trace], blocks: dict[int, Block], rates: dict[int, dict[str, float]]
) -> None:
    counts: Counter[int] = Counter()
    for height in blocks:
        times = list_times(traces, PHASES["Has sent its share"], height)
        counts.update(operator for _, operator in times[-1:])
    names = ["Machine: steal, cores", "Machine: iowait, cores", "Operator: running, cores"]
    rows = []
    for operator, count in counts.most_common(LAST_OPERATOR_COUNT):
        trace = next(trace for trace in traces if trace.operator == operator)
        durations = ([run[2] for run in trace.jobs[job]] for job in ("execute_blocks", "sync_log"))
        rows.append(
            [
                operator,
                count,
                sum(count for _, count in trace.submissions),
                *(f"{rates[operator][name]:.2f}" for name in names),
                *(format_percentiles(values, 0.5, 0.99) for values in durations),
            ]
        )
    header = ["Operator", "Blocks", "Submitted", *names, "Execution, ms", "Log sync, ms"]
    print_table("The last to send a share", header, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--start-seconds", type=float, default=2)
    parser.add_argument("--end-seconds", type=float, required=True)
    parser.add_argument("--faults", type=Path, help="leave out the faulty operators of this file")
    arguments = parser.parse_args()
    report = json.loads(next(arguments.directory.glob("driver-*.json")).read_text())
    start_ms, end_ms = (
        report["start_unix_ms"] + 1000 * seconds
        for seconds in (arguments.start_seconds, arguments.end_seconds)
    )
    faults = json.loads(arguments.faults.read_text())["faults"] if arguments.faults else []
    faulty = {operator for fault in faults for operator in fault["operators"]}
    with ProcessPoolExecutor() as pool:
        paths = arguments.directory.glob("operator-*.log.xz")
        all_traces = {trace.operator: trace for trace in pool.map(read_trace, paths)}
    align_clocks(all_traces)
    traces = [trace for operator, trace in all_traces.items() if operator not in faulty]
    rates = {
        operator: read_rates(path, start_ms, end_ms)
        for path in arguments.directory.glob("operator-*.samples.xz")
        if (operator := parse_operator_id(path)) not in faulty
    }
    blocks = list_blocks(traces, start_ms, end_ms)
    print_requests(traces, blocks)
    print_phases(traces, blocks, len(all_traces) - (len(all_traces) - 1) // 3)
    print_jobs(traces, start_ms, end_ms)
    print_machines(traces, rates)
    print_last_operators(traces, blocks, rates)


if __name__ == "__main__":
    main()
