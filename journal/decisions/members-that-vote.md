# Flow control that follows the members that vote

## Problem

When every quorum needed a slow operator, seven processes [collapsed within a minute](../measurements/slow-operators-on-one-machine.md), and 100 machines
[took 9 to 11 s at p99](../measurements/needed-slow-operators-on-100-machines.md). The simulator showed one difference that explained most of it. With the faulty members *paused*, rounds stayed at 170 ms,
a batch committed within 3 s, and hardly any leader fell. With the same members *reporting but not voting*, a batch took 9 s, and leaders fell in rows. Their reports made batches ready that the needed voter had not
verified, and completed a quorum with spare capacity. So the aim was to treat a member that does not vote like a paused one, without giving a liar anything.

## Changes

| Change | Mechanism |
|---|---|
| Voters | A member counts as a voter for 400 ms of certificates after it was in one. The leader also counts late votes, so with an honest leader all honest members count, and liars change nothing. |
| The leader waits for a quorum of voters | It orders a batch that they do not report only three rounds and 200 ms before the omission rule would end its view. It reads that time from its own monitor, and the rule itself is unchanged. |
| Shorter waits for unreported batches | Their limit aims at 200 ms, not 400. The old aim alone broke the obligation of a commit in every 300 ms. |
| The capacity follows a standing queue | It falls while `f + 1` lanes have a batch older than 400 ms and four rounds, blocks commit, and a voter reports a delay. It is then 110% of the committed rate; see below. Reports alone lower nothing any more. |
| A stall measures nothing | Rates count only time in which blocks commit or the own work waits. On 100 machines the estimate from a stall had probably left 60% of the capacity unused for six seconds. |
| Shedding by a decaying peak | The longer of the delays of verification and execution, at most 0.9 s (1.5 s in all measurements), with a half-life of 1.5 s. An operator sheds from 210 ms on, if `1.5 f` peers report under half of its delay. |
| A vote's batches come first | No other verification job starts while one of them runs. |
| Batches at most every 240 ms under load | Each then carries the report that would otherwise follow alone after 250 ms. |
| [A repeated vote is not written again](../bugs/consensus/repeated-vote-is-written-again.md) | |

**Why 110%.** The first form had 70%, and most figures here are of it. A model that tested the change noted how close that window was to the omission deadline. By calculation, a faulty leader can keep every batch
uncommitted for 1.75 s, and the quotas of a quorum held only 1.2 s of the rate. With one false report, each measurement would then lower the rate by a third. No fault of the testbed does that, so it was not reproduced.
With 110% they hold 1.8 s. Nobody can tell that leader from a slow voter, so an admitted write must be allowed to wait that long, plus its backlog and its signature.

**When most machines are saturated**, the slowest needed one sets the commit rate, so only it has a long queue. It sheds, and the others keep their clients. If all are equally behind, none sheds.

The changes only delay proposals, refuse clients and omit a write of an unchanged state. No rule of voting, signing or restart changed, so the model check is unchanged.

## Measurements in the simulator

Seven operators, 30,000 requests a second for 18 s, and two members that withhold votes and shares. The slow operators have 0.35 cores, and manage about 18,000 a second. Cells are geometric means, or totals for leaders.
*From the batch* is the p99 from a request's batch to its acknowledgment. The first five rows had one slow operator, which a faulty leader does not need, and 12 seeds.

| Variant, each on top of the one before unless it says otherwise | From the batch, s | Committed a second | Lag, s | Honest leaders replaced |
|---|---|---|---|---|
| Before | 4.9 | 26,600 | 3.1 | 29 |
| Shedding, and no repeated write | 6.1 | 25,200 | 2.8 | 48 |
| Instead of the next row: an aim of 150 ms for unreported batches | 5.8 | 27,000 | 3.0 | 48 |
| Voters | 5.5 | 27,000 | 3.4 | 48 |
| Saturation counted among voters, with less headroom | 7.8 | 20,800 | 1.3 | 26 |
| *Two slow operators, eight seeds:* before | 8.9 | 18,800 | 2.3 | 14 |
| Voters, shedding and a standing queue | 2.7 | 20,000 | 0.8 | 3 |
| 70%; no stall in the rate; a vote's batches first; [the clients' new policy](clients-under-overload.md) | 2.2 | 20,100 | 0.8 | 4 |
| The same with 100% | 2.8 | 20,000 | 0.9 | 4 |
| The same with 70%, and no priority for a vote's batches | 2.4 | 20,100 | 0.8 | 2 |
| From the 70% row: the queue counts four rounds, and the leader follows its omission monitor | 2.8 | 20,400 | 1.0 | 6 |
| An aim of 200 ms, batches every 240 ms, and a window of five rounds | 3.2 | 20,700 | 1.0 | 1 |

The first form of the fifth row failed because a saturated voter shrinks its own window, and then no longer reports a queue. The row before the last costs latency here, but without it two honest leaders were
replaced for an omission on 100 machines; we had misread the deadline as seven commits *plus* 1.5 s. The priority of a vote's batches shows no gain in the simulator. It stays for a first round of 912 ms on real processes,
which was 246 ms in the next run; that is one run each. The product has a window of 3.5 rounds under a queue, and not the five of the last row.

The simulated scenarios, whose slow machines freeze for up to 500 ms, showed no gain: over ten seeds with 16 operators, the p99 was 4.2 s before, 3.6 s with shedding, and 4.0 to 4.9 s in four later variants.

## On 100 machines

**[The alternating series](../measurements/needed-slow-operators-on-100-machines.md) show no gain at p99, and do not exclude a loss.** With four starved machines, scenario 264707 took 7.3, 12.7 and 6.8 s, against 20.8, 3.3 and 2.8 s of release 0.3.0.
In both traced runs, the tail began with a row of successors that missed `ClosePeriod` after the first faulty leader. One leader of the new build also fell for `OrderBatches`, although it follows its own monitor.
It may have been held back by the limit on unreported bytes, whose lower aim is part of this change; that was not checked. The gains that we can show are those on seven processes and in the simulator.

## Not adopted

| Option | Why |
|---|---|
| Readiness from the signers of recent certificates, for everyone | Rejected on paper. A faulty leader picks the signers, so liars could postpone every omission deadline. |
| Excusing an omission while a voter reports a delay | Rejected on paper: a false report would raise a deadline. |
| No limit from a standing queue | On 100 machines its only run took 10.8 s at p99. |
| No rate from a stalled period in the checkpoint pacer, and no own saturation while it limits (5c52241b) | Scenario 901946 took 15.6 and 29.0 s on 100 machines, against 6.0 to 13.6 s without, although the hosts took more in those runs, so they show only that it did not help. The slow start after a stall, which we had attributed to the pacer, stayed. |
| Slack for a successor before the next commit | With syncs of 200 ms, 18 leaders fell in eight seeds instead of 21, and the median latency doubled. |
| 330 ms instead of 200 to open a view | 32 leaders instead of 21. |
| Shedding for slow writes | 22 leaders instead of 21, and the same latency. |
| Rounds of 200 ms while checkpoints limit the rate | The lag of a starved signer was 4.8 s on real processes, and 4.9 s without, in one run each. |
| Batches at most every 400 ms | The scenarios' p99 fell from 4.9 to 4.0 s on simulated degraded machines, and rose from 3.9 to 4.5 s on reference ones. |

## What stands in the way

**The first leader.** A period must close within 600 ms of its end, so that five faulty successors fit into 3 s. That takes about 2.5 rounds. On real processes with 0.16 cores, rounds without any wait for batches took 170 to 470 ms.
A voter cannot tell them from a stalling leader, and a report that said so would raise a deadline. One timeout gives the next leader enough slack. Voters could relay signed votes, but a faulty leader could then add a relay to each round.

**A starved signer.** Faulty members that vote and sign blocks withhold their shares of periods. Until the period ends, that looks exactly like one faulty member that reports a false delay, which must not lower the rate.
So up to 2 s of the full load commit first, and a signer with under about half of the needed CPU time is late. The measured one had 0.095 cores, of which its core thread took 0.046, mostly for pairings, and execution 0.018.
Verifying only every fifth certificate while it is far behind might double what it executes; that was not built.

**Execution as the bottleneck.** A voter that executes 10,000 a second still votes quickly, and the leader must order a ready batch after about 1 s. Commits then outrun it until the checkpoints limit them.
From the batch, such runs take 5.7 s at p99 instead of 15, and their lag is 2.6 s instead of 6.6.

**The feedback loops are still five.** The capacity lost its input from reports, and shedding its moving average and its timer. The window must still close for execution, because commits release it, and only checkpoints show withheld shares.
