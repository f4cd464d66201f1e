# Writes starve while lanes equivocate

Found by a model that measured 100 machines: with packet loss and 33 equivocating operators, 23,136 writes ended
as unknown. The changes that followed had been checked only in the simulator.

## Rerun

Ten real operators of release `d8fc6ec` ran in a network namespace that dropped 1% of all packets, with the degraded workload of
scenario 201 at 3,000 writes a second. Three of them equivocated and sent invalid signatures. In two runs, no write was unknown, the
proof p99 was 2.3 and 2.9 s, and no lag exceeded 0.7 s. Two runs of a debug build with paced responses gave 2.7 and 3.0 s, and 0.9 s. The
slowest single proof of a run took 2.9 to 8.0 s. The machine was shared, and the runs had no added delay and no rate
limit, so they do not replace one with 100 machines.

## What remains

The load tests judged the median of three seeds. They now bound each seed, which showed two faults.

| Fault | Cause | Test that is expected to fail |
|---|---|---|
| After a partition under full load, some of the oldest writes expire although later ones commit: 43 simulated ones after 15 s | In a trace, such writes made no call for up to 9 s. A client admits few calls to each operator after a refusal, and its waiting writes compete for them in no order. | `commit_every_write_that_outlives_a_partition_while_lanes_equivocate` |
| With `f` slow operators, the proof p99 exceeds 4 s in 1 of 24 seeds | A slow leader stays for up to 2.4 s, its successors may be slow too, and clients keep calling slow operators. | `prove_on_time_in_every_seed_with_slow_operators` |

## Failed attempt

Letting waiting writes poll every 50 ms, instead of backing off to 1 s, still left two unknown in six seeds with a partition of 12 s. A queue by age in all three clients
has not been tried.
