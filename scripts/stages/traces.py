"""Reads operators' stage traces, and puts them on one clock."""

import lzma
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from pathlib import Path

from tables import find_percentile

MARKER = " TRACE stage: "
# Not the minimum, which can pair the messages of two leaders that proposed at one height.
QUICK_FRACTION = 0.05


@dataclass
class Trace:
    """The events of one operator. Times are Unix milliseconds."""

    operator: int
    # For each event name, the time of its first occurrence at each height.
    times: defaultdict[str, dict[int, float]] = field(default_factory=partial(defaultdict, dict))
    # The arrival of each vote at this operator, by sender and height.
    votes: defaultdict[int, dict[int, float]] = field(default_factory=partial(defaultdict, dict))
    # Time and request count of each submission.
    submissions: list[tuple[float, int]] = field(default_factory=list)
    # Time, sequence and request count of each own batch.
    batches: list[tuple[float, int, int]] = field(default_factory=list)
    # The last own sequence of each block that has one.
    own_sequences: dict[int, int] = field(default_factory=dict)
    # How long after each proposal its last batch arrived, if it did.
    batch_waits_ms: dict[int, float] = field(default_factory=dict)
    # End time, wait and duration of each job, by name.
    jobs: defaultdict[str, list[tuple[float, float, float]]] = field(
        default_factory=partial(defaultdict, list)
    )
    # This operator's clock minus the reference clock.
    offset_ms: float = 0.0

    def record_event(self, time_ms: float, name: str, values: dict[str, str]) -> None:
        if name == "job":
            wait_ms, duration_ms = (int(values[key]) / 1000 for key in ("wait_us", "duration_us"))
            self.jobs[values["name"]].append((time_ms, wait_ms, duration_ms))
        elif name == "submitted":
            self.submissions.append((time_ms, int(values["count"])))
        elif name == "batch_sent":
            self.batches.append((time_ms, int(values["sequence"]), int(values["count"])))
        elif name == "batches_received":
            self.batch_waits_ms[int(values["height"])] = int(values["wait_ms"])
        elif name == "vote_received":
            self.votes[int(values["peer"])].setdefault(int(values["height"]), time_ms)
        else:
            self.times[name].setdefault(int(values["height"]), time_ms)
            if "sequence" in values:
                self.own_sequences[int(values["height"])] = int(values["sequence"])

    def find_time(self, height: int, *names: str) -> float | None:
        """Returns the earliest event with one of `names` at `height`, on the reference clock."""
        times = [self.times[name][height] for name in names if height in self.times[name]]
        return min(times) - self.offset_ms if times else None

    def find_certificate_time(self, height: int) -> float | None:
        """A certificate travels alone, or in the next proposal."""
        times = (
            self.find_time(height, "certificate_sent", "certificate_received"),
            self.find_time(height + 1, "proposal_sent", "proposal_received"),
        )
        return min((time for time in times if time is not None), default=None)


def parse_operator_id(path: Path) -> int:
    return int(path.name.split(".")[0].removeprefix("operator-"))


def read_trace(path: Path) -> Trace:
    trace = Trace(parse_operator_id(path))
    with lzma.open(path, "rt") as lines:
        # The last line of a running operator's log may be incomplete.
        for line in list(lines)[:-1]:
            timestamp, marker, event = line.partition(MARKER)
            if marker:
                name, *pairs = event.split()
                time_ms = datetime.fromisoformat(timestamp).timestamp() * 1000
                trace.record_event(time_ms, name, dict(pair.split("=") for pair in pairs))
    return trace


def estimate_offset_ms(leader: Trace, voter: Trace) -> float | None:
    """Assumes, as NTP does, that a quick proposal and a quick vote took equally long."""
    proposed, voted = leader.times["proposal_sent"], voter.times["vote_sent"]
    arrivals = voter.times["proposal_received"].items()
    outbound = [time - proposed[height] for height, time in arrivals if height in proposed]
    votes = leader.votes[voter.operator].items()
    inbound = [time - voted[height] for height, time in votes if height in voted]
    if not outbound or not inbound:
        return None
    return (
        find_percentile(outbound, QUICK_FRACTION) - find_percentile(inbound, QUICK_FRACTION)
    ) / 2


def align_clocks(traces: dict[int, Trace]) -> None:
    """Sets each `offset_ms` against the operator that has led most blocks, if it voted there."""
    counts = Counter({key: len(trace.times["proposal_sent"]) for key, trace in traces.items()})
    leader = traces[counts.most_common(1)[0][0]]
    for trace in traces.values():
        trace.offset_ms = estimate_offset_ms(leader, trace) or 0.0
