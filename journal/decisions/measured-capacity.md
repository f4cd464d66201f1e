# Overload: limits from the measured capacity

## Problem

Offered two to three times its capacity, the registry committed 41 to 64% of it. Four processes on one core, with a capacity near 7,000/s,
replaced 16 honest leaders when they were offered 16,000/s for 20 s, and committed 2,800/s of 50,000/s. Their logs and the simulator showed three causes.

1. Every limit derived from `max_requests_per_second`. A verification job was up to half a second of work, and four were queued.
2. The leader ordered batches that voters had not verified, so each vote waited behind those jobs, for 300 to 600 ms. Voters then replaced it.
3. The only adaptation followed slow writes. One stalled `fsync` shrank window and backlog to a tenth. A refused client pauses for 1 s, so a lane
   admitted one small backlog a second, and an idle registry stayed at 14,000/s while clients sent only their oldest, expiring requests.

## Options

| Signal | Verdict |
|---|---|
| Commit latency, as in TCP Vegas | Rejected on paper. A lossy network or a slow leader raises it too, and smaller quotas then lower the rate further. |
| Members report their capacity or their delay | Rejected on paper. Faulty members would set the rate, and their floods would make honest owners yield. |
| Members report a flag, and each operator measures the rate at which batches become ready | Chosen. The estimate cannot fall below what is really processed. |

## Tuning

The simulator, on its tuning seeds. *Lag* is the longest of 48 runs of 7 operators with 0.3 cores, offered eight times their capacity from idle.
*Rate* is the mean of three seeds of `standard-frozen` with 16 operators at 75,000/s. Other work changed that case later.

| Variant | Result |
|---|---|
| Before | lag 3.5 s; rate 36,500 |
| No adaptation at all | lag above 5 s in 20 other runs; rate 33,100. It alone ended the collapse of scenario 201, which showed cause 3. |
| The estimate moves a third of the way in each round, to the highest rate of 2 s | Readiness comes in waves, so that rate was twice the capacity on real processes. |
| The same, to the mean rate | lag 3.9 s, always in the first seconds |
| It also starts at a quarter of the ordering rate | lag 2.8 s. Not adopted: every start would pay for it. |
| **It takes the mean rate at once** | lag 2.4 s; rate 35,900 |
| Headroom of 2.5 times, not 2 | lag 2.8 s; rate 37,700. Adopted: a third of the quotas are unused. |
| A backlog of 0.4 s, not 1 s | The backlog of scenario 201 never drained, because of `Retry-After`. This was the wrong guess. |
| An operator's own saturation does not shrink its limits | The scenarios' mean median fell from 1.5 to 1.2 s, but lag 3.6 s. Not adopted. |
| The leader orders only reported batches while a quorum is saturated | Real processes at twice their capacity: 3 or 4 replaced leaders in each of three runs before, and none in eight after. |

## Results

Simulator, 16 operators, new seeds 11 to 13, from 6 to 16 s. The capacity lies between the given rates, of which the first has a p99 of about 2 s or less.

| Case | Capacity | Offered | Committed | Lag | Honest leaders replaced |
|---|---|---|---|---|---|
| `overload` | 40,000 to 44,000 | 84,000 | 40,300; 44,100; 44,100 | 1.6 s | 2 |
| `overload-frozen` | 36,000 to 40,000 | 84,000 | 42,100; 40,200; 40,300 | 1.6 s | 0 |
| `standard` | 65,000 to 75,000 | 140,000 | 85,400; 77,100; 65,000 | 1.2 s | 0 |
| `standard-frozen` | 45,000 to 55,000 | 140,000 | 56,700; 67,800; 67,000 | 1.2 s | 0 |

With 0.3 cores, none of 800 runs had a late period (the longest lag was 2.8 s), but they replaced 195 honest leaders. That was before the last row of the tuning.

`scripts/measure-overload`, four processes on one core, three runs at load averages of 76 to 99 on 32 cores. The speed of a core varied with that load,
so the runs give no exact capacity. One leader was replaced, at 11,000/s, and no lag exceeded 1.2 s.

| Offered | Committed a second | With one operator paused |
|---|---|---|
| 11,000 | 11,100; 11,700; 10,000 | 11,000; 11,100; 10,200 |
| 14,000 | 11,400; 10,400; 9,600 | 13,800; 14,500; 10,900 |
| 28,000 | 11,800; 9,500; 9,300 | 14,700; 13,700; 10,400 |

The last row is 104, 81 and 93% of the best lower row, and 106, 95 and 95% with the pause.

## One uplink estimate

The lane and the responses had separate pacers, which each took the other's queue for their own. Now both share one estimate. A first version gave
responses all that the lane did not use, which was 17 MB/s at the start. A flood of requests then replaced honest leaders in 5 of 10 seeds, although its test of two
seeds passed. With the lane's minimum reserved, it does in none of 16. The controller stays in consensus, because its signal is that epoch's round trips.

## Not done

- A leader that verifies more slowly than a quorum is replaced under overload. Ordering ready batches unverified would let an owner give it alone an invalid one.
- With a tenth of a core, lags reach 3.6 s.
- Twice the idle part of the window and a whole unreported quota lowered the scenarios' refusals from 10 to 6%. It also doubles what floods have in flight.
- Scenario 1, with wiped and corrupt disks, still builds a backlog of over 10 s in the simulator. The cause is not established.

## Why writes ended unknown at 150,000 a second

On 100 machines the median acknowledgment was 7.5 s, and 77,274 writes were unknown after 20 s. We first took that for a queue in the operators. Their traces show a median of 1.2 s from admission to
signature and 92,000 to 99,000 batched requests a second; each driver had about 5,000 refused calls, of 60 to 70 ms each. The queue was in the client, which repeats a refused write until its timeout.
It then reports an unknown outcome, because a refusal is unproved and a faulty operator may have ordered the request all the same. Nothing was changed.

With unpaced rounds, the simulator's 16 operators committed 72,000, 65,900 and 82,700 of 170,000 a second offered, against 69,500, 65,500 and 78,600 of 75,000 (seeds 11 to 13, from 8 to 16 s).
With a third frozen on the lossy network they committed 67,000, 54,200 and 67,600 of 110,000, and carried 50,000 at a p99 of 2.2 to 3.3 s. One run at each of the first two rates replaced an honest leader.
