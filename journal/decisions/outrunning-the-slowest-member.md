# Commits faster than the slowest needed signer

## Problem

Degraded scenario 9008 on 100 machines, at 30,000 transfers a second (commit 3bc731b5), broke promise 5 and had a p99 of 11 s. 17 operators were
killed and 16 voted but withheld their shares, so each checkpoint needed all 67 honest ones. The host of one of those took 1.6 to 2.4 of its 3 cores,
and it ended 100 blocks behind. The faulty members' votes and reports kept every quorum from looking saturated. After 10 s without a checkpoint, all
honest operators refused writes for 6 s, until the faults ended.

The simulator's case `slow-signer` reproduces it: `f` members withhold their shares, and one honest member executes 18,000 of 30,000 requests a second.
With 7 operators the lag grew by 1.3 s in each period, and after 12 s no checkpoint arrived until the load ended (lag 35 s).

## Options

| Option | Verdict |
|---|---|
| A late checkpoint counts as saturation, and nothing else | Rejected on paper. The estimate becomes the processed rate, and the window has 2.5 times that. Only slow votes throttle, and here none is slow. |
| Reports count only from members whose shares arrive | Rejected on paper. In a signing outage no batch would become ready, and a resharing needs batches. |
| Checkpoints alone control the rate | Rejected on paper. Their feedback takes 3 s, in which the clients' backlog commits at 80,000/s. |
| An overdue checkpoint lowers the estimate, and makes the signers' reported execution delays count | Built, and then removed. The reports arrive several times a second, and have no effect without that checkpoint. |

## Tuning

`slow-signer` with 7 operators and an honest first leader, and scenarios 201 and 9008 with 25. Their block proofs had a median of 0.82 s before.

| Variant | Result |
|---|---|
| A wait of 400 ms starts the limit; a delay costs a quarter in each round; growth as usual | It oscillated between 4,000 and 84,000/s; lag 5.4 s. |
| Growth by 1/32 until the evidence expires after 30 s | The backlog flooded in at the expiry; lag 17 s in 2 of 4 seeds. |
| Then by 1/128 | Lag under 3 s in 11 of 12 seeds, but the scenarios' median rose to 7.3 and 7.9 s. Their short freezes probably cut the estimate faster than it grew. |
| Only a wait of 1 s starts it, and only delays over 600 or 900 ms count | Scenarios unchanged (600 ms); later lags of up to 5.3 s. |
| Delays over 300 ms cost 1/16; growth by 1/256 after the expiry | Scenarios unchanged, and their p99 is 1.9 and 2.0 s even if 400 ms start the limit. One later lag of 3.02 s in 8 seeds. |
| **A wait of 400 ms also renews a limit that exists** | Built. |
| Voters also delay a proposal's batches by 150 ms | No effect on a faulty leader's rate, at twice the latency. Not adopted. |

## Results

Seeds 0 to 11 of the tuning, 90 s each: 13,600 to 15,700 requests a second, and no commit gap over 0.9 s. The lag peaks at 3.1 to 3.8 s after the onset.
From 8 s after it, the lag is at most 2.9 s in 11 seeds and 3.8 s in one. The excess load is refused or expires. Nothing was measured on real machines.

## What it left open

- A faulty leader orders faulty lanes at any rate, and voters verify what it proposes. The lag then grows as before. A bound needs a voting rule.
- Faulty members can sign until a slow member is far behind, and then stop. Its backlog delays checkpoints, since nobody can tell it from a faulty one before.
- An honest member sends no share of a period whose signature it has. If it really causes an overdue checkpoint, faulty members can from then on send it each
  signature early and report delays. That holds the estimate at its minimum until 30 s after the last wait of 400 ms, and slows its recovery.
- The minimal estimate still commits about 5,000 requests a second, so a slower signer falls behind.

## Decision

The mechanism is commit 61666895, and 8da1ca53 has the test of its hazard. **We removed it again.** It breaks a requirement: faulty members must not be able to lower the
admitted rate by false reports, and with it `f` of them can hold that rate at 1% after a single overdue checkpoint. In exchange it helped only under an honest leader,
only from 8 s after the onset, and only where an honest machine is too slow for the load, which the guarantees do not cover. The simulator's case and its tests stay, as expected failures.

The next attempt should let an honest member send its share of a period that is already signed, so that an absent share is evidence, and bound a faulty leader's rate in the
voting rule. Both need a model check.

## Second attempt: a pacer that follows checkpoints

The objection to checkpoints was their slow feedback. We first built a window on the bytes without a *block* signature, which arrives several times a second. It changed nothing:
the faulty members of `slow-signer` and of 9008 sign blocks, and withhold only their shares of periods. So only checkpoints are evidence.

`CheckpointPacer` measures the wait from an operator's own execution of a period to its checkpoint, so a slow leader does not count. It limits blocks to the signed rate times a factor that brings
this wait to 1.2 s. Voters enforce the same with 1.6 s. No report enters, and the voting rule only delays votes, which the model check of safety already allows at any time.

| Variant | Greatest lag, with an honest leader | With a faulty one |
|---|---|---|
| The highest of three signed rates, after two long waits | 3.7 s (1 seed) | 5.6 s from 8 s after the onset |
| The last rate while the wait grows | 3.5 to 4.2 s (3 seeds) | 4.1 to 4.7 s |
| **The limit starts with the first long wait** | 2.3 to 3.0 s (6 seeds) | 2.8 to 3.4 s |
| The same with unpaced rounds, which came at the same time | 2.8 to 3.7 s (3 seeds) | 3.4 to 3.8 s |

Those lags are all at the onset. The rate then drops for one or two periods, and settles near the 18,000 requests a second of that member with lags below 2 s. A faulty leader is replaced, because it ignores the limit. Taking the wait of the oldest period that
a checkpoint covers was wrong: one stall of 2.5 s then cut the rate to a quarter after it had ended.

**Left open.** The first periods of a sudden overload are late, and more so if a backlog floods in: nothing limits a registry whose checkpoints have been quick.

## Latency is no queue

A test on real processes found that the pacer took every long wait for a queue. Four operators ran at 2,800 writes/s with an ordering rate of 20,000. One withheld its shares of periods, and
each sync of an honest one took 600 ms longer. That member executed everything and no period was late, but commits fell to 300 to 800 a second in three of three runs. Commit `d3630c21` kept
the full rate, as did the slow disk alone. Each wait above 1.2 s multiplied the limit by a factor below 1, and no lower rate shortened the wait.

The pacer now raises its target to 2 s once the signed rate has fallen and the wait has not. Committed requests a second of 30,000, for three seeds of `keep_the_rate_with_a_slow_disk` from 17 s after the onset:

| Delay of a sync | Before | Rate below 60%, waits within 400 ms | **Below 80%, within 200 ms** |
|---|---|---|---|
| 500 ms | 29,900 to 30,000 | 29,900 to 30,000 | not run |
| 700 ms | 19,200 to 22,600 | 19,700 to 22,600 | 28,100 to 33,900 |
| 800 ms | 10,200 to 15,000 | not run | 29,900 to 30,100 |
| 900 ms | 8,500 to 12,500 | 30,100 to 30,200 | 30,100 to 48,400 |
| 1,100 ms | 3,000 to 3,600 | not run | 7,600 to 29,600 |

Rates above 30,000 drain a backlog. With the real queue of `slow-signer`, the traced operator never inferred latency in three seeds. A wait above 2 s still lowers the limit, because a higher target would
leave no time to close a period. We did not subtract the least recent wait, because faulty members can reset that with one timely share.

On the real processes, one run each, with the checkpoint's lag at an honest operator. The first reproduction is **not** cured, and is a known issue:

| Delay of a sync | Lag | Writes/s of 2,800 before | After |
|---|---|---|---|
| 400 ms | 1.0 to 1.8 s | falls to 1,000 to 2,500 | about 2,800 |
| 500 ms | 1.2 to 2.2 s | about 1,100 | about 2,800 |
| 600 ms (four runs after the change) | 1.5 to 2.7 s | about 700 | about 600 |

The target now [follows the wait](pauses-and-failing-lanes.md#changes), up to 3 s.
