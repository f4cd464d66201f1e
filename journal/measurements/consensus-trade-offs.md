# Votes, ordering and pacing on the reference cluster

## Problem

Three choices were made on paper: votes go to the leader, the leader orders its own copies of
batches, and rounds and batches are paced at 100 ms. Each trades latency against CPU, and on 2 cores
CPU is latency too.

## Method

Commit `619f55d` has every variant, and `2733657` removes them. All operators changed variant every
10 s by the wall clock, so the variants alternated in one run of three cycles. The cluster is the
reference cluster of [performance.md](../../docs/performance.md), at 30,000 transfers/s from two drivers.
The leader was in an outer region.

## Results

| Variant | Acknowledgment p50/p99 in each cycle, ms | Median lag, ms | Median CPU, % of one core |
|---|---|---|---|
| Default | 465/608, 614/781, 571/732 | 194 to 275 | 104 to 108 |
| Rounds of 50 ms | 470/588, 632/802, 632/797 | 267 to 326 | 104 to 109 |
| Rounds and batches of 50 ms | 547/655, 841/1,095, 947/1,205 | 316 to 366 | 119 to 123 |
| Rounds and batches of 200 ms | 634/785, 644/789, 675/857 | 197 to 243 | 84 to 86 |
| Batches not aligned to the next proposal | 488/648, 496/650, 598/767 | 218 to 281 | 103 to 104 |
| Votes to all peers | 440/584, 574/922, 544/714 | 160 to 240 | 129 to 132 |
| Only batches that a quorum reports | 610/732, 735/899, 675/832 | 201 to 307 | 102 to 104 |

## Choices

- **Votes go to the leader.** Votes to all peers gained 25 to 40 ms at p50 and cost a quarter of a core
  on every operator. That is 25 of the 32 cores when 100 operators share a machine.
- **The leader orders its own copies**, which gained 105 to 145 ms at p50. Ordering from reports remains
  as the fallback after a slow round; [reference-cluster.md](reference-cluster.md) has the reason.
- **100 ms.** The guess was that 50 ms rounds would save 100 ms. They saved nothing, because a round
  cannot be shorter than the round trip to the 67th voter plus the leader's 200 messages. Batches of
  50 ms doubled the messages and made everything slower. 200 ms saves a fifth of the CPU for about
  100 ms; `round_interval_ms` is a genesis parameter for registries that want that.
- Aligning batches to the next proposal made no difference beyond the spread between cycles.

The cycles differ more than most variants do. The leader had 29% of one core idle, with 74% in the
network tunnel and 22% stolen by the host. A median operator used 24% for signatures, 15% for
execution, 15% for the protocol thread, 3% for HTTP, 2% for indexes and 50% for the tunnel and kernel.
So the leader's message count set the round time, which led to the delegation of block signatures.
