# Closing a period after several faulty leaders

## Problem

A leader failure may make a period late less than once in 1,000 times. With 33 of 100 faulty, the
leader and five successors must therefore fit into 3 s. Silent successors did. A successor that opens
its view on time and then stalls had only been calculated, at 3.2%. The calculation was wrong: with
that fault in the simulator, two successors were enough (10.2%), because the first leader can add
700 ms by committing stale timestamps.

## Options

| Option | Result |
|---|---|
| A leaderless closing block that every operator derives | Rejected on paper. A hidden certificate splits the vote, and each failed attempt can yield another one. |
| Candidates that race | Rejected on paper. A faulty candidate can win the race and then stall, or split the voters. |
| Votes to all peers in the first two rounds | Rejected on paper. It saves one of seven message delays. |
| A deadline scaled by the median commit interval | Rejected on paper. The faulty leader controls that median. |
| A deadline for closing the period: one timeout after its end, and 0.55 timeouts for each successor | Chosen. No safety rule changes. |

A faulty successor can use whatever time an honest one is allowed, so the other changes shorten the
honest path. It now has four message delays before the deadline: `NewView`, the opening, its votes
and the second proposal.

## Results

Longest lag in ms with stalling leaders in a row; simulated, 8 of 25 faulty, round trips up to 86 ms.

| Leaders | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Before | 1,636 | 2,436 | late | | | | |
| After | 936 | 1,436 | 1,736 | 2,136 | 2,436 | 2,836 | late |

With 19 real processes on loopback at 5,000 transfers a second, six stalling leaders gave 2,323,
2,312 and 2,319 ms in the three variants. Submit-to-proof p99 was 4.3 to 4.4 s in those 10 s runs,
which misses its 4 s target.

## The first version cascaded

It gave each successor a fixed 330 ms. The table has 10 simulated operators whose every job is delayed
by up to `d`; the leader and two others are killed at a period's end. Each cell is the longest lag in
ms and the number of view changes in 20 runs, where 20 is the least possible.

| Version | `d` = 0 | 50 | 100 | 150 | 200 | 200, nobody killed |
|---|---|---|---|---|---|---|
| No deadline, relay, late ballot or empty blocks | 902, 20 | 1,093, 20 | 1,327, 20 | 1,631, 40 | 5,980, 177 | 951, 0 |
| Fixed 330 ms | 956, 20 | 1,102, 27 | 1,993, 42 | 4,322, 178 | 4,862, 188 | 1,692, 67 |
| The same without the late ballot | 956, 20 | 1,302, 27 | 3,451, 94 | 4,763, 185 | 4,862, 190 | 4,120, 104 |
| Extended by the own time to persist a vote | 956, 20 | 1,102, 27 | 1,320, 20 | 1,520, 32 | 3,070, 175 | 992, 0 |

The time to persist a vote includes the disk and the queues of the core, and no leader controls it.
The price is that fewer faulty successors fit on slow machines.

## Each change by itself

- **Late ballot** (a deposed leader still certifies its last proposal): the third row above.
- **Relayed blocks:** without them, hidden blocks deposed the first honest successor in 5 of 20 runs;
  with them in none.
- **Empty blocks while a period is late:** no gain in the simulator, where batches cost no CPU. They
  are kept because real votes wait for signature checks, but that gain was not measured. A single
  threshold of 200 ms would have emptied blocks with healthy rounds of 130 ms, so the second round has
  300 ms.
- The delay before a second opening, the refusal of stale openings and the broadcast of the closing
  certificate answer strategies found on paper. Each has a scripted test and no measurement.

## Not solved

- Five successors fit against the simulated strategies. There is no proof that none costs more.
- The order is public and changes every term, so a faulty leader can wait for a favorable one. Keeping
  the order until a leader fails would stop that, but would give an attacker unlimited time to
  compromise the known successors.

## Leaders that commit and order nothing

A leader with a stopped clock lasted 1.4 s, because its commits counted as fresh for 800 ms, and a censoring
one 1.8 s. Two of either in a row missed the 4 s from submission to proof. Voters now complain after one
timeout in which the clock stands still, or in which eight commits pass over most lanes. Counting commits
keeps a slow honest leader from being replaced. Each fault ran six times on one machine, with different
leader orders before and after; the two rules were not measured apart.

| Submit-to-proof p99 in ms | Before | After |
|---|---|---|
| `stale_time`, one faulty leader | 2,909 to 3,244 | 2,421 to 3,408 |
| `stale_time`, several | 4,469 and 8,334 with two, 5,920 with three | 4,304 with four |
| `stall`, one faulty leader | 2,800 to 3,921; 7,357 with an inherited backlog | 2,364 to 2,921 |
| `stall`, two | 4,373 and 4,959 | did not occur |
| `censor_lanes`, up to four | 2,542 to 3,894 | 2,439 to 3,373 |

The first rule compared the timestamps of committed blocks. A test showed that quick rounds followed by slow
ones then look like a stopped clock, so it uses the highest certified block.
