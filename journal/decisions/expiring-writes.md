# Writes that expire in a backlog

## Problem

On 100 machines, 180,000 writes/s committed 33,000/s while 33 members withheld votes and shares, and 134,000 of 213,000 calls counted as hedges.
We first suspected the hedge budgets. Temporary counters for each cause of a call, on 13 real processes, showed 9,003 retries for 2,712 refusals, and only 1,564 hedges of writes.

1. Waiting writes go oldest first. Once the backlog is as long as their lifetime, every write that is sent is about to expire. Operators verify it, and execution skips it.
2. `invalid_expiry` needs `f + 1` operators, so each expired page then made that many calls: 34 among 100. The statistics count concurrent calls as hedges.
3. An operator answers a page once all of its requests have a result. One that expires in the lane holds back the others' acknowledgments until the client has given up.

The simulator's clients have neither pages nor that agreement, so it showed only the first cause, and weakly.

## Decision

The registry is *saturated* while over `f` operators have refused a write in the last 10 s. A request is then in no further call if it expires within the median latency and half of
its lifetime has passed. Its open calls stay, and its outcome is reported at the same time as before. A request that is submitted after its expiry is exempt, because it looks for a result.

The JavaScript and Python packages are unchanged. They sign a page only when it can start, so they have no long queue of signed writes.

## Results

13 operators on 2 cores, 600,000 receipts without terms, loopback, 14,000 writes/s for 32 s with a lifetime of 12 s and `--renew-expired`. Each pair ran at once on separate cores of a machine with a load
average of 100 to 280, so the rates follow its other load. Cells are the commits a second in seconds 3 to 11, before any expiry, and in seconds 24 to 31.

| Faults | Without the rule | With it | Honest leaders replaced |
|---|---|---|---|
| 4 withhold votes and shares | 7,060; 2,760 | 6,730; 4,300 | 1; 1 |
| The same, on swapped cores | 7,030; 3,850 | 6,390; 6,810 | 2; 1 |
| The same, unpaired | | 6,160; 5,660 | 0 |
| None | 7,340; 1,850 | 6,810; 5,800 | 1; 0 |

So 64 to 107% of the rate remains, against 25 to 55%. The required 90% and the absence of replaced leaders are not shown.

| Step, in runs of 40 s | Result |
|---|---|
| The page waits for its timeout without a call | No commit for 10 s, in two of two runs. It kept its part of the upload window, so later pages expired behind it. |
| It releases the window, but is judged by its last expiry | About 6,200/s and then 3,100/s. 20,453 renewed writes were rejected because their first request had committed without an acknowledgment: cause 3. |
| Each request is judged by its own expiry | The table above, with 1,529 to 3,684 such rejections in 32 s. |

With the first step alone, 100 machines without IFMA committed 57,000/s under the same faults and replaced one honest leader. The machines and other code differed from the earlier run.
Hedges were 18% of the calls, and HTTP took 0.07 of an operator's 1.35 cores. The limit was the slowest machine that every vote needs.

## Options

| Option | Result |
|---|---|
| A margin of none, 0.5, 1 or 1.5 median latencies | 5,901, 4,948, 4,199 and 4,523 unknown outcomes in one simulated minute at 110,000/s (`standard-loss`, 16 operators, 5 withholding, seed 1). |
| A margin of the answer timeout | Better in one real run: 6,240 and 6,180/s, and 156 such rejections. Not adopted, because it gives up more writes after an outage, and the 100 seeds that check this did not finish in time. |
| In a saturated registry, at most 8 hedges of writes to operators that answer others | Halved those hedges, but scenario 869698 rose from 4.5 to 11.9 s at p99 in the simulator, and 41015 from 5.7 to 6.9 s. 403 fell from 14.2 to 13.3 s. Rejected. |
| A late read does not open the circuit breaker for writes | On the 13 processes, together with the previous row, 4 operators were avoided on average instead of 8, at no higher rate. On 100 machines, avoidance probably relieves starved ones. Not adopted. |
| Refuse a call before its body is parsed | Not built. A request with a result must get it under any load, and the body has to be read to keep the connection. A refused request needed no signature check before, and a lane without room now also skips the lookup of its key; that gain is not measured. |

## Other checks

- In three degraded runs on 100 machines, the block proof's p99 was 0.14 to 0.40 s above the acknowledgment's, and the lanes carried few copies although half of the admitted requests were copies.
- Four operators of 2 cores took 1,200 writes/s beside 50,000 proofs/s, which is ten times their share of the target, in calls of 16. The acknowledgment p99 was 210, 206 and 213 ms, against 194, 193 and 198 ms without
  the reads. Unpinned, with a read budget for 32 cores on a busy machine, it was 425 and 300 ms against 191 and 197.
