# Slow machines that every quorum needs

## Problem

Degraded scenario 41015 took 26 s at p99 on 100 machines (61666895), and 24.5 s without the signing limit (158b9469). A scenario that nobody had tuned on, 463756,
took 35 s. The simulator gave 3.4 s for the first. In both, faulty members send invalid votes, so each certificate needs all 67 honest ones.

## What the traces showed

One line for each block, with the last honest voter's times, and each operator's CPU time by thread. Our first guess, the signing limit, explained only some pauses of admission.

| Finding | Evidence |
|---|---|
| The slowest honest machines are saturated, although the median one has an idle core | 3 to 7% idle on both cores. They manage about 41,000 lane requests a second, and a burst has 45,000. |
| Honest leaders fall in rows | An empty round took 150 to 750 ms, and a successor has 375 ms for three. 41015 lost five leaders in 6 s; 463756 lost 15 in 15 s and committed almost nothing. Only views with a commit gave slack, and only two. |
| Each successor proposed the whole backlog | Readiness counts the reports of faulty members that do not vote. The needed voter then verified for 0.8 to 1.6 s, and the view timed out. |
| A member that was behind waited 150 ms before it verified a proposal | That delay is meant for members that the quorum does not need. |
| A quarter of the blocks were empty | Each period closed later than 200 ms. |
| Copies fed the overload | Beyond the 2 s for which owners deferred them, 35 to 45% of the lanes' requests were copies. See flow-control.md. |
| Five machines of one series stalled in `fsync` for 4 s | They wrote 700 MB at the disk's cap while no thread of the operator ran. It did not recur on other machines. |

Invalid votes and shares cost little CPU time: a block's signature mostly followed the last honest share within 130 ms.

## The simulator

Its hosts froze two machines for 45% of the time; real clusters had four or more. With `--starved-machine-count 4`, seeds 403 and 406 have a median of 5 and 8 s and 13 and 19 replaced
honest leaders, like the real runs. These runs are chaotic. Two builds that differed only in the largest slack, 4 or 5, gave 4.5 and 3.9 s over eight seeds, so smaller differences below mean nothing.

## Options

Geometric means of the block proof's p50 and p99 over the eight worst known seeds, 25 operators, with the honest leaders replaced in all of them.

| Variant, each on top of the one before | p50, s | p99, s | Replaced |
|---|---|---|---|
| Before | 1.36 | 4.9 | 45 |
| Slack for every view that times out | 1.22 | 4.7 | 25 |
| Reported batches while a period is late; no delay for a member of the last certificate | 1.22 | 4.5 | 27 |
| **A limit on unreported bytes, for a wait of 400 ms** | 1.18 to 1.27 | 3.9 to 4.5 | 25 to 27 |
| For comparison: deadlines that hardly ever expire, without that limit | 1.22 | 4.1 | 4 |

The last row shows that leader changes are no longer what the simulated tail consists of. The rest is the queue of the slowest machine in each burst.

| Not adopted | Why |
|---|---|
| A limit for a wait of 250 ms | With four starved machines and no leader changes, 6.9 s against 5.8 s without any limit: small blocks waste that machine's time. |
| Skip a successor that reports slow execution | Nothing in the scenarios. In `load slow` the worst of 120 seeds fell from 5.1 to 4.4 s, still above its 4 s. |
| A `Retry-After` of 200 ms, or no window at the client | Clients did wait while owners had room, but neither helped: 7.8 against 7.7 s, and 8.4 against 7.0 s. |
| Longer deadlines on a member's report that its vote is late | A faulty member can always report that. |
| Votes to all peers, so that the leader's time stops while no quorum has voted | The only sound evidence that we found. But a faulty leader could then add a relay to every round, and five such successors no longer fit into 3 s. |
| Slack for views before the first commit | The view that times out at each start then counted as a faulty successor, and six stalling leaders made a period late. |

## Seeds that nobody had seen

`load scenario --seeds 81001,...,81012` with 25 operators. The second column has every change up to 0de04eb3, those of flow control and of the clients included.

| | 158b9469 | 0de04eb3 |
|---|---|---|
| Block proof p99: geometric mean; worst | 3.7 s; 11.4 s | 3.1 s; 7.4 s |
| Seeds within 3 s | 7 | 6 |
| Honest leaders replaced | 37 | 30 |
| Greatest lag of a period | 3.2 s | 3.6 s; two seeds exceed 3 s |

## On 100 machines

One run each, on other machines each time, so the columns also differ in their hosts. The p99 is that of a block proof at the worst driver. Other changes of flow control and of the clients came in between.

| Scenario | 158b9469 | 99e6d76d | With this entry (8f9ce2fa) |
|---|---|---|---|
| 41015: p99; honest leaders replaced | 24.5 s; 4 | 5.4 s; 4 | 5.1 s; 1 |
| 463756: p99 | 35 s, with 282,000 unknown outcomes | | 2.7 s, with no honest leader replaced |

In the last run of 41015, acknowledgments took 3.9 s at p99, in the burst of seconds 35 to 40. The Rust client sent every repeated read by height to its first operator, even if that had no recent block,
which may explain the further 1.2 s. It now goes elsewhere; that is not measured. The simulator's clients do not repeat that read, so it overstates the same difference.

## Cost

The first timeout of a slow phase still replaces an honest leader, because nobody can tell it from a stalling one. A faulty leader that follows four timeouts may close periods 1.9 s late, for 30 s.

Under a sudden overload with half of the CPU time, slack and full blocks made 5 of 160 runs late by up to 1.1 s. So a late period now closes the window while the capacity is reduced.
At least six of 800 runs are still late, by up to 1.5 s, all with a leader that freezes in the first seconds. Verification starves the core there, on simulated hardware whose threads have equal priorities. One verification job at a time under a
backlog left 2 of 400 late instead of over 8, but would cap a real machine without IFMA at one core. A longer limit on the leader's silence changed nothing. Neither is built; [a slow start](verification-slow-start.md) of those jobs was built and removed.
