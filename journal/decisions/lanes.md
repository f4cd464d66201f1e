# Lanes: explicit digests instead of hash chains

## Problem

The starting design had hash-chained lanes, blocks that name tips, a sync before each batch is sent,
and a leader that orders only tips that a quorum reports. Adding up its waits at an 80 ms round trip
(batch, broadcast, sync, report, proposal, two rounds, share, signature) gave about 700 ms, the
limit for the 99th percentile of an acknowledgment.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| What a block names | Tips of hash chains; each batch's digest | Digests. At one batch per lane and round both take 34 to 40 bytes per lane. Digests need no ancestry fetch, no storage of two forks and no rebase after disk loss. |
| When a batch is synced | By the owner before sending and by each receiver before reporting; with the vote | With the vote: one `fsync` per round instead of three, and junk that is never ordered never reaches a disk. An owner that forgot its batches may fork its lane, which is harmless to safety. |
| What the leader orders | Reported tips; its own copies | Its own copies, with a fallback per lane. The batch reaches the voters before the proposal does unless the owner withholds it. |
| When a lane falls back | `f + 1` voters complain; any voter fetches; a voter fetches and the round is slow | The last. With `f + 1`, an owner can starve 33 honest voters for ever. With any fetch, one liar demotes every lane. |
| A forked lane | Freeze it; suspend it; throttle it | Throttle. A freeze punishes an honest owner that lost power. After a suspension, a whole window of the leader's fork would be fetched by everyone at once. |

A relayed batch is accepted only from a peer that was asked. Otherwise a faulty peer could make an
operator verify each honest batch 33 more times while the first copy waits for its verdict.

## Flow control instead of rate meters

The first defense against floods read each lane at its equal share of the configured ordering rate
([reference-cluster.md](../measurements/reference-cluster.md#flooding-lanes)). On one machine a flood still took 9.5 to
22 s from submission to proof, and made periods late. There were three reasons:

- The configured rate was about twice the machine's capacity, and no meter knew the capacity.
- A pause was at most 2 s, less than the 4.2 s in which a local share carries a batch of 256 KiB. The
  flood's rate was therefore 31,000 requests/s whatever the configuration.
- Fetched batches were not counted.

| Option | Verdict |
|---|---|
| A rate that adapts to round durations | On paper only. Slow rounds also come from distance and from silent voters, and operators would disagree about the rate. |
| Verifying excess batches at idle priority | On paper only. A vote can need a batch inside such a job, and the simulator cannot test it. |
| Verifying copies once; smaller shares for lanes with rejected requests | On paper only. Both defeat the test's flood and not one of distinct, valid transfers. |
| A limit on bytes between verification and commit | Chosen. By Little's law the latency is at most the bytes in flight divided by the real capacity, and commits give all operators the same clock. |

A batch limit of a third of a timeout's share keeps one batch from exceeding the quota several times.
The old flood's batches are now invalid, so the adversary was rewritten. The table has the submit-to-proof
p99 in ms at 10,000 transfers/s on one machine [with warm memory](../measurements/one-machine.md#cold-memory), one run each.
The old design was not measured with warm memory, so the gain of flow control by itself is known only
from separate machines: 3,082 to 3,638 before, and 2,593 after, with a harder flood.

| Version | `flood`: adjacent, random | `flood_repeated_batches` |
|---|---|---|
| First version; flooding operators refuse clients | 3,308; 3,104 | |
| They accept and drop requests, and send requests of 100 bytes | not run; 3,774 | not run; 13,323, lag 6,564 |
| Fixed receive buffers for lanes, which had grown to 4.4 GB in total | not run; 3,840 | not run; 4,037 |
| An acknowledgment of a hedged call does not restore trust | 4,969; 3,869 | 6,008; 4,388 |
| Hedges away from such operators need no budget | 5,066; 4,342 | 5,231; 4,997 |
| Short requests count as 139 bytes; quota `2 T / 3`, batch `T / 6` | 4,418; 4,189 | 5,673; 8,461 |
| Quota and batch restored; all calls to such an operator are hedged at once | 3,320; 3,501 | 5,977; 3,323 |

The wrong guess was that smaller quotas would help. The tail was the time to the hedge, 1.9 s, and smaller
batches also shorten the pause for each repeated one.

Two reviews by other models found errors in the first versions; [code-review.md](../bugs/reviews/code-review.md#flow-control) lists them.
