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
| The same, and any leader gets six slow rounds after the period's end instead of four | 6 | 8.2 s | 1.41 s |

The last was chosen. By calculation, the limit of 1.5 s lets four faulty successors fit into a period's time
instead of three, unless the first leader uses all of it; then three fit. With 100 operators, three of four
replaced honest leaders had missed exactly the four rounds, which prompted the last row.

## The rest of the tail is the client's

Faulty operators dropped their requests, but looked responsive, because copies at other operators got two
thirds of their calls acknowledged. The others waited 4.5 to 10 s for a hedge. The same 8 seeds, and 2 seeds of
a partition:

| Client policy | Mean p99 | Unknown outcomes after the partition |
|---|---|---|
| Unchanged | 8.2 s | 29 |
| Shorter deadlines and a larger budget | 6.7 s | not run; 142 instead of 37 in 4 earlier seeds |
| Hedge a late write whose own operator has answered a later one | 6.2 s | 410 |
| The same, if that operator's answers are usually timely | 6.1 s | 370 |
| **The same, if that operator has refused nothing for 10 s** | 6.2 s | 29 |

A backlog is not answered in order, so the third row probably hedged honest operators. Under overload, 852
simulated requests expire instead of 502, at the same committed rate. The case still misses its target of 4 s.

On 100 degraded machines, 33 banned lanes then caused a p99 of 22 s under a healthy leader. Some honest operators
were nearly idle while others refused. The simulator showed no collapse until copies went through the same
client, at 45,000 requests a second. Their quick answers made honest operators look overtaken, as often as faulty
ones. That this is also the real run's cause is inferred. With 25 operators and 3 or 4 seeds:

| Client policy | Mean p99 |
|---|---|
| Unchanged | 14.5 s |
| No failure for a skipped write; none for an operator that has refused | 15.8; 13.6 s |
| No failure for any late call, as a bound | 6.3 s |
| An answer counts as at least 40% of its deadline | 9.6 s |
| Also call avoided operators after one wait, if they sent a head | 6.4 s, but too many calls went to operators that drop writes |
| The same, if they answered within 1 s; **within 10 s** | 8.2; 6.1 s |

Under overload with a third frozen, the committed rate fell from 36,900 to 35,300 a second, in 2 seeds and across
other changes.

Voters also no longer all relay their blocks to the new leader, which by calculation received 1.4 MB ahead
of the `NewView` messages. That gain was not measured by itself.
