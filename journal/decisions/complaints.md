# One table of obligations

## Problem

Twelve complaint conditions were spread over the engine and two other modules, and only one of them
allowed for slow operators. On saturated machines, seven healthy leaders were replaced in a 30 s run.

## Change

`leader_monitor.rs` gives each of seven obligations a deadline, and an operator complains while one has
passed. Five deadlines grow with one measured value: the excess of the own log write and of the round trip
to the nearest quorum. Omitted batches do not age while the operator's own execution would stop a leader.

In `lane_load` with every job delayed by up to 170 ms (see [flow-control.md](flow-control.md)):

| Three seeds | View changes | Acknowledgment p99 in s |
|---|---|---|
| Before | 0; 7; 7 | 2.5; 3.5; 3.2 |
| After | 0; 0; 0 | 2.5; 2.9; 2.6 |

The complaint about late block signatures was removed in the same step, and the two were not measured
apart. That run has slow writes but normal round trips. The round-trip term and the rule about execution
have scripted tests only.

## Options

| Option | Result |
|---|---|
| Measure round trips with pings on the control channel | Rejected on paper: about 400 more packets a second for each operator. Echoes in `Progress` need none, and add 3 bytes for each member. They also order `Progress` against `Report`. |
| Let deadlines follow round trips up to `T` | Written first, then limited to `0.4 T`. `Progress` queues behind batches, so a burst would have given a stalling leader 2 s. At the limit, a faulty successor still costs 690 ms instead of 330. |
| Complain when most ready batches outlast eight commits with spare room | Not built. A leader whose jobs took up to 400, 800 or 1,200 ms was already replaced in 8 of 9 runs, and p99 was at most 1.5 s, so the simulator could show no gain. |
| A complaint names its period | Not built. The signed statement is part of the logged view certificate, so it needs a migration. Faulty operators can therefore still collect stray complaints over a long view. |

## Notices instead of periods

A complaint that names its period changes a stored certificate, and needs a rule for quorums that straddle a
boundary. Unsigned notices reach the same end without either: nothing can be collected, because an operator
signs only while a quorum complains. The extra message delay is hidden by sending the notice 40 ms early. Early
notices in a young view made two tests of successors' deadlines fail, and are useless there, so there are none.

The second broadcast costs what the view certificate's broadcast did, which now goes to 16 peers. Complaints used
to repeat every 250 ms, which was 200 messages a second at each of 100 machines.

Three healthy leaders were replaced for omissions at 70,000 requests/s, because a quorum verified faster than they
did. A commit of a busy registry now passes only over batches that were due before its own, or 2 s ago. A
faulty leader gains those 2 s. Under the simulator's `overload`, 4 honest leaders are still replaced in 3 runs of 15 s.

## Not done

The backoff is one module, but it keeps its decay and its reset when a member returns. Successors are still
drawn again in every term.
