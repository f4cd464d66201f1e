# Honest successors under loss and load

## Problem

On 100 machines, honest leaders were replaced 0.2 to 0.33 s after their view began, and commits stopped for
seconds. A successor's 330 ms assume three rounds of 110 ms. Deadlines grew only above a median round trip of
120 ms, although a round waits for the slowest of 67 links. All figures below are from
[load tests](simulated-load.md).

With 100 degraded operators and no cascade, freezing the leader stops commits for 1.0 s: 450 ms of silence,
230 ms until the opening, and two rounds. The steady state after it already has a proof p99 of 3.0 to 3.2 s:
the period, about 0.55 s until a request is ordered from reports, and 0.48 s of lag.

## Options

| Option | Result |
|---|---|
| No empty blocks while a period is late | Rejected. With 25 operators and 8 seeds, p99 hardly changed (4.48 to 4.34 s). The longest lag under overload rose from 2.17 to 2.89 s, and replaced honest leaders from 8 to 14. |
| Complain about silence sooner once `f + 1` do | No change of the gap. |
| Count a round as slow from 250 ms instead of 150 | Better in one case of four, and worse in two. |
| Deadlines of a new view follow a *slow round*, from each link's maximum of 5 round trips | Chosen: 4 honest leaders replaced in 40 runs instead of 11, at the same p99. The second largest of 5 gave 8. |
| Every deadline follows that maximum | Rejected: stalling leaders cost 180 ms more, for a smaller gain than the next table's. |

With the cost of packets in the model, invalid votes, stale time, copies and a burst still collapsed.
These are 8 seeds with 16 operators:

| Variant | Honest leaders replaced | Mean p99 | Mean p99 with stalling leaders under loss |
|---|---|---|---|
| As above | 25 | 8.1 s | 2.97 s |
| Three slow rounds for the opening, and five for any leader to close a period | 12 | 6.6 s | 2.97 s |
| Also one more for a successor's period and first commit | 4 | 5.6 s | 3.11 s |
| Instead, the slow round's part above 110 ms counts twice, and any leader gets four | 4 | 5.9 s | 3.11 s |

The last was chosen, because it changes nothing while rounds are quick.

## The trade-off with promise 5

An honest leader is replaced by the median honest estimate, because faulty operators add their complaints. A
faulty one is replaced only by the largest. On the simulated reference machines, that is 160 to 230 ms under
normal load, so a faulty successor could take 700 ms. With 25 operators and 8 seeds:

| Variant | Honest leaders replaced | Mean p99 | Longest lag with stalling leaders, 16 seeds |
|---|---|---|---|
| The chosen one above | 22 | 9.4 s | 1.38 s |
| The excess counts four times | 3 | 6.2 s | **3.06 s** |
| Twice, and a period is postponed to at most 1.5 s after its end | 26 | 11.1 s | 1.38 s |

The last is the slowest in this case, and was chosen all the same. By calculation it lets four faulty
successors fit into a period's time instead of three, and a promise precedes a latency target. The case
therefore still misses its target. Much of its tail is the clients' delay before a hedge.

Voters also no longer all relay their blocks to the new leader, which by calculation received 1.4 MB ahead
of the `NewView` messages. That gain was not measured by itself.
