# Writes starve while lanes equivocate

Found by a model that measured 100 machines: with packet loss and 33 equivocating operators, 23,136 writes ended
as unknown. The changes that followed had been checked only in the simulator.

## Rerun

Ten real operators of release `d8fc6ec` ran in a network namespace that dropped 1% of all packets, with the degraded workload of
scenario 201 at 3,000 writes a second. Three of them equivocated and sent invalid signatures. In two runs, no write was unknown, the
proof p99 was 2.3 and 2.9 s, and no lag exceeded 0.7 s. Two runs of a debug build with paced responses gave 2.7 and 3.0 s, and 0.9 s. The
slowest single proof of a run took 2.9 to 8.0 s. The machine was shared, and the runs had no added delay and no rate
limit, so they do not replace one with 100 machines.

The load tests had judged the median of three seeds. They now bound each seed, which showed two faults.

## The oldest writes expired after a partition

**Symptom.** After a partition of 15 s under full load, 35 to 100 of the oldest simulated writes expired in each of six seeds, although later ones committed.

**Cause.** A client admits few calls to each operator after a refusal, and its waiting writes poll for them. Their backoff grew
with their own waiting time, so the oldest polled least often.

**Fix.** In all three clients, the backoff of a waiting write grows with the number of older ones that wait.

| Variant | Unknown writes in each of the six seeds |
|---|---|
| A write that is 10 s old ignores the window | 0 to 27 |
| The backoff by rank, in the order in which writes first waited | 22 to 47: the oldest had spent 10 s in a call |
| **The same, in the order in which they began**, doubling for each 32, **64** or 128 | 0 |
| Also, a write yields while older ones need all free calls | 0; it was not kept, because a sleeping write then blocks others |

An earlier attempt let every waiting write poll each 50 ms, and left two unknown in six seeds with a partition of 12 s.

**Test.** `commit_every_write_that_outlives_a_partition_while_lanes_equivocate`. The packages replay such a queue from the shared vectors.

**Cost.** The 64 oldest waiting writes poll every 50 ms for as long as they wait. A write behind 320 others waits about 1 s from its first poll on.

## Not fixed: slow operators

With `f` slow operators, the proof p99 can exceed 4 s. A slow leader stays for up to 2.4 s, its successors may be slow too, and clients
keep calling slow operators. `prove_on_time_in_every_seed_with_slow_operators` is expected to fail.

**Attempt.** A leader had to commit three times in a timeout instead of twice. The seeds above 4 s fell from 5 to 1 of 48, and the worst from
4.8 to 4.1 s, so the test still failed. No honest leader was replaced in 22 loaded runs. But seven scripted tests of the leader's deadlines
failed, and that rate is exactly the pace of a leader near the ordering rate, which would have no margin on real machines.
