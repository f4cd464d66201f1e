# Rounds and batches without a common beat

## Problem

On 100 healthy machines a commit took one paced interval of 100 ms and one round of 55, and a request waited 105 ms for its proposal. Under faults, busy lanes sent
in every second round, which was every 360 to 500 ms. Once rounds took over 300 ms, the window of 1 s and the allowance of 300 ms capped the rate near the offered load.

The stage report overstates the wait for the own batch in scenarios (230 to 250 ms). It pairs submissions with batches in order, and half of the submissions are copies that the owner drops.

## Pace

The simulator's `standard` case, 50 operators, 30,000 transfers a second for 7 s, one seed. Times are ms.

| Variant | Acknowledgment p50; p99 | Millicores |
|---|---|---|
| Before: rounds every 100 ms, batches aligned to them | 410; 650 | 725 |
| Batches every 100 ms, not aligned | 419; 636 | 721 |
| The same, with unpaced rounds | 382; 604 | 750 |
| Batches every 75 ms | 358; 590 | 753 |
| Batches every 50 ms | 342; 606 | 754 |
| The same; the leader verifies at once for 10 ms before a proposal, not 25 | 349; 583 | 756 |

Alignment gained 9 ms, and it is gone with `batch_delay_ms`, the alternating lanes and the doubled interval. Batches leave after a quarter of the commit latency, and at least 67 ms apart,
because the simulator underprices packets. At 75,000 a second, three seeds, the median fell from 809-821 to 547-572 ms.

A verification job that waits 12 ms for more batches, not 25, lowered the median from 361 and 357 to 344 and 349 ms in two seeds; 5 ms gained no more. Smaller jobs cost more for each signature,
so that applies only while blocks are under 90 ms apart. A second concurrent job at the leader changed nothing.

On 100 machines without IFMA, before that last change, the operators took 322; 481 ms in stages of 40, 74, 63, 63, 67 and 12, and the worst driver's acknowledgment took 366; 578 ms.
The slowest requests waited for the leader's verification. Early shares were not needed for 0.6 s, and would not reach 0.4 s.

At 75,000 a second for 30 s on 100 machines with IFMA, rounds took 114 ms in place of 194, and the block proof's p99 was 1.02 to 1.05 s on five drivers. The sixth sent
292 ms late at p99 and measured 2.67 s. That build also had packed batches and changes to execution and to clients.

Rejected on paper: an empty block after each paced one. It signs no more blocks than before, but the cycle exceeds 100 ms under any outer leader.

## The hold time hardly matters

`degraded-hot`, 50 operators of which 16 are frozen, one seed; 857; 1,625 ms before.

| Hold time | Acknowledgment p50; p99 | Until the last vote of a round |
|---|---|---|
| **Adaptive, as before** | 648; 1,295 | 88 |
| None | 661; 1,295 | 90 |
| 60 ms | 677; 1,131 | 69 |
| 120 ms | 691; 1,253 | 64 |
| 180 ms | 788; 1,425 | 60 |

We expected each ms of hold to save 2.5 until no voter waits. It saves about one. Lost batches thus add 30 ms to a round, and parity could gain at most 75 ms.

## A pause is no saturation

With a third frozen, one honest machine that paused for 200 ms reported saturation, which made the quorum saturated: the leader then waited for reports, and all limits fell to the processed rate.
*Lag* is the longest of 40 runs of 7 operators with 0.3 cores under overload; it was 2.5 s before.

| A queue counts after | Lag |
|---|---|
| 0 ms | 2.6 s |
| **150 ms** | 2.7 s |
| 350 ms | 4.3 s |
| 150 ms, and the estimate is the highest rate of 8 s | 4.3 s, and no gain in four scenarios |

## Slow rounds

Block proof p99 in seconds of two scenarios with 25 operators, one run each. A change of the order of events moves these figures by a third.

| | 41015 | 406 |
|---|---|---|
| Before | 3.4 | 13.5 |
| Pace, batches and a queue that counts after 350 ms | 4.4 | 11.7 |
| With a window of five rounds and an allowance of 600 ms | 3.4 | 9.7 |

The window does not grow while the capacity is limited, because rounds are then slow for lack of processors.

## Copies

Once commits took over 2 s on real machines, 35 to 45% of the lanes' requests were copies whose deferral had ended, and they kept the slowest machines saturated.
The deferral now grows by the age that `f + 1` lanes reach, which faulty lanes alone cannot raise. In scenario 406 the median fell from 2.7 to 2.3 s, and the p99 did not (8.2 and 8.9 s).

## Verification that nobody needs

In scenario 41015 on 100 machines, one honest machine executed up to 1.9 s late, and every signature waited for it. For six seconds it kept one or two threads verifying and cast one vote.
A member whose execution is behind verified any proposal that was still open after 150 ms, and all rounds took longer than that. It now waits 1.5 recent rounds, and at most 400 ms.

Block proof p99 in seconds of six simulated scenarios, one run each. The change has not run on real machines.

| | 403 | 406 | 410 | 41015 | 463756 | 669832 |
|---|---|---|---|---|---|---|
| 150 ms | 4.2 | 5.1 | 3.8 | 2.9 | 1.6 | 2.0 |
| **1.5 rounds** | 4.2 | 5.1 | 3.8 | 2.5 | 1.6 | 2.2 |
