# Pauses of needed machines, and lanes whose requests fail

## Problem

Three degraded scenarios took 8.6 to 23 s at p99 [on machines that lost half of their CPU time](../measurements/where-the-time-goes.md#scenarios-on-the-current-code-5c874b95), and nine honest leaders were replaced.
Two of them have flooding lanes. Unless stated otherwise, the simulated figures below are from `load scenario` with 25 operators, over ten hard seeds and one run each. The p99 is the geometric mean of the block proof's. These runs are chaotic:
one seed took 8.2 to 14.7 s in variants that hardly differ, so a difference below about 15% means nothing.

## What the traces showed

| Finding | Evidence |
|---|---|
| A flood filled the idle ordering rate | In `load flood` with 16 operators, 13,000 of its requests a second got a result, and most of its requests get none. |
| The flood of 9008 is not ordered in the simulator | Its lanes equivocate in the first half, and are still throttled as forks. Our first guess, that it takes the limited rate, was wrong. On 100 machines with little steal time, 9008 took 2.5 s. |
| Many replaced leaders gave no slack | Complaints take a round trip to end a view. By then the leader had often met its obligation, so the view did not count as timed out, and the successor fell to the same deadline. |
| One pause of one machine replaced a leader | In 41015 on 100 machines with little steal time, rounds took 200 ms, and one needed machine made two of them take 460 and 690 ms. The view change added two rounds without batches, and the run's p99 was 3.16 s. |
| Simulated rounds wait for pauses, not for signatures | Rounds of 400 to 900 ms mostly had no wait for a batch. |

## Changes

| Change | Gain by itself |
|---|---|
| A lane whose requests mostly fail has one batch between verification and commit | `load flood`: 4,500 results a second of the flood instead of 13,000, and 829 millicores instead of 888. Scenario 869698 with four starved machines: 4.0 s instead of 4.5, and 2 replaced leaders instead of 5. The other nine seeds keep their p99. |
| A view gives slack if its leader was late within the lifetime of a complaint | Four starved machines: 34 honest leaders replaced instead of 40; p99 4.3 s in both. |
| Under latency, the pacer's target follows the wait, up to 3 s | With 1,100 ms for each sync of a needed member: 29,960 to 44,500 requests a second instead of 7,600 to 29,600, and lags up to 2.6 s. |

A lane's debt counts no copy of a successful request. A faulty leader could otherwise throttle every honest lane, by ordering copies of its requests first. So floods of copies, and of valid transfers, keep their share.
The limit is one batch and not a rate, because hostile accounts can make an honest lane's requests fail. Its other clients then wait for at most one more commit, and their successes repay the debt.

The pacer's higher target gives faulty members nothing new. They could already hide a slow member's queue by signing until it is far behind.

## Built and removed: one long round

Commit 8965902e let a leader that had made six commits take five usual intervals for one, up to `2 T`. That would have covered the pause on real machines. With one starved machine, a prototype and the slack above
replaced 17 honest leaders instead of 22 in the tuning seeds. Seeds from 92001 on, which nobody had seen, did not confirm that:

| Build | Four starved machines, 10 seeds: p99; worst; replaced; late runs | One starved machine, 14 seeds |
|---|---|---|
| Before this entry, and before a change to the clients | 3.2 s; 8.3 s; 21; 0 | not run |
| The three changes above | 3.1 s; 6.5 s; 19; 0 | 2.3 s; 4.2 s; 15; 0 |
| With the long round too | 3.4 s; 9.0 s; 23; 1 | 2.3 s; 4.3 s; 14; 0 |

A slow leader, faulty ones included, then stays longer, and still falls at the next closing of a period. **We removed it again.** The table also shows that the other changes leave the p99 of a typical scenario as it was.

## Not adopted

| Option | Result |
|---|---|
| An upper bound for cheaper verification: a tenth of its cost on the six slowest machines | 4.6 s against 4.3 s. |
| Empty blocks and the closed window start later under slack, and omissions get slack too | 4.1 s against 4.3 s, with 38 replaced against 34. |
| The first of those, and a member also sheds its clients while its verification is slow | Two starved machines and up to 2.3 times the cost of work: 5.1 s against 5.2 s. |
| A lagging member of the last certificate keeps its window open | Six seeds, two starved machines and up to 1.9 times the cost of work: 5.6 s against 5.8 s, with 25 replaced against 20. |
| A ready batch waits at most 300 ms for the last quorum's reports, not 600 | The same seeds: 6.3 s against 5.8 s. |
| A commit deadline from the peak round trip | On paper. It has five samples of the nearest quorum, which leaves out the slow machines. |
| Longer terms for successors | On paper. They would end the rows of view changes, but five faulty successors would no longer fit into 3 s. |

## Left open

When a view ends while a period is open, each successor has 330 ms for three rounds. With a needed machine whose rounds take 300 ms, up to six honest leaders then fall in a row, and that period can be late.
A needed machine whose capacity is near the offered load drains the resulting backlog only slowly. No change here helps with either.
