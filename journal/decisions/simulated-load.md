# Load in simulated time

## Problem

Every collapse under compound faults had been found on 100 machines, in runs that cost core-hours and did
not repeat. The simulator could show none: its jobs and messages took the same time at any size.

## Choices

| Question | Options | Choice |
|---|---|---|
| 30,000 requests a second | Real requests; a separate queueing model; weighted requests | A request stands for `3,000 / n`, so the production replicas run. A separate model would not follow their changes. |
| The cost of work | The host's measured time; constants | Constants, so that a seed repeats. Signatures are counted where the replica checks them, so a cache of copies shows its effect. |
| The cost of a job | Guess it first; run it first | It runs at once, and its completion waits. Its writes are therefore durable too early, and load tests have no power loss. |
| A key for 100 operators | The ceremony, about 10 minutes; a cached image; invalid dealings | Invalid dealings, which execution cannot detect, and the group secret as every share. A cache would outlive changes of execution. |
| TCP | Packets and a congestion window; an arrival time for each message | Arrival times, with head-of-line blocking. CUBIC's collapse under loss cannot be shown. |
| Clients | One for each region; one in all | One. With five, each made a few calls a second to an operator, so its probes of avoided operators were far too large a share of the writes. |

A run of 15 s takes about 4 s of CPU with 25 operators. With 100 it takes about 90 s and 4 GB, about half
of it to commit the 7 MB of dealings at the scaled ordering rate. The profile is flat, and mostly the
replicas' own. All times are from a shared machine with a load average of 50 to 90 on 32 cores.

## Calibration

The constants come from one operator's threads on the reference cluster: 6.8 µs a transfer for signatures,
4.9 for the core, 3.5 for execution and 3.0 for HTTP. How the core's time divides among messages, bytes and
BLS is an estimate. The simulated runs below have 25 operators unless stated, and not the same commits.

| Case | 100 machines | Simulated |
|---|---|---|
| Healthy: proof p99; acknowledgment p99 | 2.38 to 2.53 s; 452 to 672 ms | 2.42 s; 558 ms, without tuning |
| 33 frozen on degraded machines, with hot operators: proof p99 | 5.1 and 11 s | 4.0 s with 100 operators |
| 70,000/s offered through the tunnel: committed | 65,000/s | 41,000/s at first; 66,000/s with costs lowered by a fifth; the final costs are 5% above those |
| Invalid votes, stale time, copies and a burst: proof p99 | 22 s | 18 to 22 s at first; 6 to 14 s with the lower costs |

The first version let control messages pass batches after 10 ms, and chose operators evenly. It gave 3.1 and
3.4 s in the second row, and missed what real traces then showed: a hot operator's votes wait 300 ms behind
its own batches. It also charged nothing for packets. Both errors were found on real machines, not here.

Messages to a fixed number of peers, such as relayed blocks, are overcharged in a small committee.

## Each cure by itself

Means of three seeds with 16 operators and 10 s of load; proof p99 unless stated.

| Removed | Case | With | Without |
|---|---|---|---|
| Second control connection | A third frozen, 4% loss | 3.6 s | 4.3 s |
| Pacing by the link | The same with 1% loss and hot operators, at 200; 100 Mbit/s | 3.4; 4.6 s | 4.4; 7.5 s |
| Deferral of copies | Three copies, 1.1 cores | 2.70 s | 2.75 s |
| Single verification of copies | The same | 2.70 s | 2.97 s |
| The window's limit, made ten times as large | Overload, a third frozen: longest lag | 1.7 s | 3.1 s |
| 59% of the window | After a partition: unknown outcomes | 3 | 158 |
| The same | 0.8 cores, a third frozen | 3.07 s | 3.23 s |
| The obligation to keep the commit rate | A third slow | 3.7 s | 3.7 s |

Three of these show almost nothing, so the mutations remove both cures of copies together, and every
obligation but one. The first test of pacing ran at 120 Mbit/s with a bound of 5 s, which the mutation
survived. It survived a stricter test too, and now also removes the limit of the backlog. Tests judge the median of three seeds, because one seed can have several faulty leaders in a row.

## The failover policy in every seed

Three of the first 2,000 seeds failed (186, 191, 1446). After an outage in which a write had tried every
operator, faulty operators that refused at once stayed connected, and the policy preferred connected ones
until the request expired. The policy now chooses among all operators after repeated failures.

One error was the simulator's own: clients also wrote while the registry of a load test was founded, so the
model began with a wrong holder. Another broke promise 5 in seed 274: to hand over the lead, a wrapper
aggregated a mutated signature unverified, and its replica banned the honest peer that seemed to send it.

## Checks that had been relaxed

| Check | Was | Is |
|---|---|---|
| Old acknowledgments under pruning | Due only if founders with all their data are a quorum | Newcomers and wiped operators also count for each block that they executed |
| `peers.identity_files` | Set if an operator's honest peers had left or were leaving | Set only if it knows no honest peer at all, current or former |
| A request pinned to one operator | Released at its expiry, and at the end of every schedule | Released only if the operator leaves, or if all prune and it was down |
| A followed clock step | Widened every freshness check | Widens the check of future periods, and that of a live proof whose operator did not follow |

The first two remain limits of the product. An operator that prunes fetches no block below its first snapshot,
and one that knows only faulty peers cannot authenticate any other.
