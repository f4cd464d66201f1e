# Three reports from checks of clients' records

Models that tested real processes reported these without a cause. None of them is a new fault of the product.

## Acknowledgments of 6 s and 40 failed proofs

Seven operators ran in a network namespace with 2,000 writes/s on 30,000 receipts, 10 to 40 ms of delay in each direction, 1% packet
loss and one Byzantine operator. The schedule also limited one honest operator's link to 30 kB/s for 12 s. The record was not kept.
A rerun of that seed drew other faults, and had an acknowledgment p99 of 810 ms. Four runs of 90 s then repeated only that limit.

| Byzantine operator and loss | Rate limits of the harness's packet proxy on healthy links | Acknowledgment p99 | Longest lag |
|---|---|---|---|
| yes | both directions | 4.7 s | 3.6 s |
| no | both directions | 20.4 s | 7.8 s |
| yes | outgoing only | 1.4 s | 0.6 s |
| no | outgoing only | 1.4 s | 0.7 s |

Without the Byzantine operator, up to two links were slow at once. The proxy reserved a receiver's link for the time at which a packet
would leave the slow sender's queue, over 200 ms ahead. It thereby delayed or dropped the packets of all healthy senders too.

The failed proofs remain with a correct proxy: 35 to 45 in each run. With `--renew-expired`, the driver sends no step that still
waits for another at the end of the load, and counts it as failed. In the rerun, all were in the last second, and
each of the 46 unknown writes was in `blocked_count`.

## A change of members that took 70 s

The recorded status shows the agreement 10 s after the start of the ceremony, with all six honest recipients ready. Only a Byzantine
member that stayed never reported, so the switch came at `switch_due_ms`, 60 s later. That is the
[member deadline](../../docs/protocol/governance.md#ceremonies), and signing continued. The harness's timeout ended 1 s earlier.

## Two replaced honest leaders

| Leader | Cause |
|---|---|
| 18 | The partition in halves began 0.4 s earlier. The leader had no quorum. The testbed counts only the `operators` of a partition as faulty, and it was among the `peers`. |
| 30 | 33 paused operators had resumed 1.4 s earlier, and their catch-up left 3 to 7% of the shared machine idle. Within 35 ms, 32 operators found the leader silent for 450 ms; it logged the view change 60 ms after them. The 33 Byzantine operators had complained before. |

That the leader's thread got no processor is inferred from those times. The periods around it had lags of 383 and 146 ms. It is the
known issue of [operators that lack CPU time](../bugs/consensus/saturated-machines-sign-late.md#not-fixed).
