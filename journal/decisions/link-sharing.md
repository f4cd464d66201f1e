# What an operator puts on its link

## Problem

With 33 frozen on the degraded cluster (see [degraded-network.md](../measurements/degraded-network.md)), a1b678e took 11 s
to a proof at p99 while each operator used 0.65 of its two cores. A build that logged every peer message
with its time showed where the rounds went:

- A proposal had 34 bytes for each batch and went to 99 peers on two connections. With 100 batches that
  is 29 ms of a 200 Mbit/s link in every round. The opening after the freeze named 462 batches, reached its
  last voter after 395 ms, and drew 51 complaints.
- The load gives its busiest operator 2,900 requests a second, and that link carries 1,800. Votes of such
  operators took 280 to 340 ms to the leader, and every round needed them.

## Proposals

| Option | Result |
|---|---|
| Short digest prefixes for everyone, resolved by the receiver | Not built. A voter that lacks a batch needs one more round trip before it can fetch, and faulty lanes choose who lacks one. |
| Omit the digests of batches that any quorum reports | Not built, for the same reason: 33 of those reports may be false. |
| **Omit, for each recipient, the digests that it reports** | 4 bytes for such a batch. A voter asks for the whole proposal only after a restart or an undiscovered fork. |

While the leader orders its own copies without waiting for reports, proposals keep their size. Rounds are
quick then, because the quorum has spare members.

## The pace of a lane

| Option | Result |
|---|---|
| Unacknowledged bytes from the kernel | Not built: 99 system calls a turn, and nothing for the simulator to run. |
| Unreported bytes of the lane | Already a limit, but a report takes about 500 ms under loss, too coarse for a queue of 100 ms. |
| **A rate that falls while the median round trip shows a queue** | In the simulated degraded case with a hot operator, p99 fell from 4.48 to 3.30 s. |

With an increase of 1/32 in each round interval, a scripted link of 250 kB/s carried 223 kB/s with a queue
of up to 325 ms; 1/64 keeps the queue within 250 ms. The first version also paced a lane at the ordering
rate when no queue had been seen. That broke three tests of the backlog and one of floods, so the rate is
now unlimited until a queue appears.

The cut of the own batch follows the vote while the leader waits for reports. That was not measured by
itself.

## Not a gain

Whole-program optimization and one code generation unit did not speed up signature checks. On a shared
machine, the least time of a check in batches of 1,024 was 4.26, 4.31 and 3.93 thousandths of a BLS
verification (assembly, so a measure of the core's speed) with the default, with both and with one unit.
