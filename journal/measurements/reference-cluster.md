# From loopback to 100 machines

## Problem

Loopback has no spread in latency, no tunnel and no slow machine. On the reference cluster of
[performance.md](../../docs/performance.md) the first version met the healthy targets and missed the main
one by a factor of two. "Proof" below is the submit-to-proof p99 at 30,000 transfers/s, and "lag" the
largest checkpoint lag, both in ms. Each figure is one run, and each set of machines was new.

## 33 frozen

| Version | Proof | Lag | Notes |
|---|---|---|---|
| `aaafb1f`, healthy | 2,533 and 2,467 | 294 and 233 (p99) | acknowledgment p99 535 and 607 |
| `aaafb1f` | 7,900 | 5,257 | 18 view changes |
| Ordering from reports after a slow round | 22,000 | | worse: the client's duplicates now filled the lanes |
| `c296613`: also bounded verification jobs and the second [client design](../decisions/client-failover.md) | 2,744 (the whole 34 s run) | 426 | 2 view changes |

With 33 frozen, every round waits for the slowest honest machine. A new leader put the whole backlog
into one block, that machine verified it on the voting path, the leader timed out, and the backlog grew.
Ordering only reported batches keeps rounds short, but helped only after the client stopped hedging 30
to 45% of its calls. Two other guesses gained nothing and were reverted: a lower priority for
verification threads, and an omission monitor that waits for a quorum's reports.

## Invalid votes

At `2733657`, 33 senders of invalid votes and block shares gave a proof of 5,806 and a lag of 1,499. A
timer marked a share set as overdue before a quorum of shares had arrived, so the leader checked the
known senders again for each block. It now waits for that quorum. With this change and the next:
3,332 and 277, then 2,788 and 439.

## Delegated block signatures

The leader exchanged five messages with each peer in a round and was the only saturated machine
([consensus-trade-offs.md](consensus-trade-offs.md)). It now names the sender of the median share as
the combiner of block signatures, and takes the work back when one is late.

In the first version the delegate expected its own signatures from the leader, asked for them after
300 ms and so revoked itself; a unit test showed it. Healthy seconds then had an acknowledgment p99 of
550 to 740 ms. With that fixed they had 465 to 580 ms, on other machines and with another leader, so
the gain is not isolated.

## Flooding lanes

33 lanes each offer twice the ordering rate in batches of 256 KiB.

| Version | Proof | Lag |
|---|---|---|
| `2733657`: fair queueing of verification and ordering | 21,011 | 2,408 |
| Priority for batches within an equal share, and a pause after a useless batch | 15,325 | 2,852 |
| Congestion limits each lane to an equal share; the client needs a quorum of refusals to back off | 7,098 | 833 |
| `9e35d00`: a large batch gets no burst, and small batches are repaired eight at a time again | 3,149 | 486 |

The wrong guess was that a fair *order* suffices. Three things happened before ordering:

1. The onset sent 33 MB of valid batches to each operator: 240,000 signatures and a saturated tunnel.
   The ordering rate of 100,000/s is also more than these machines sustain, which is about 60,000/s.
2. Operators that had paused a lane fetched its batches from honest peers, which doubled the traffic.
3. The client took more than `f` refusals for an overloaded registry and stopped hedging. 33 flooding
   operators and one busy honest one were enough.

Options on paper:

| Option | Why not |
|---|---|
| A lower default ordering rate | It also slows the drain of the backlog after a leader change. |
| One budget for all lanes above their share | Under honest overload every lane is above it, and throughput falls to that budget. |
| Pacing in the transport, 64 KiB per link in turn | All 33 batches complete together, and the simulator would not run that code. |
| Penalties for provable violations alone | A flood can stay within the protocol. |

The chosen rule frees lanes from their share only while the total is below half the ordering rate.

**Not solved.** After a flood, each former sender has up to 8 MB queued for each peer, which drains at
its equal share for a minute. It accepts clients meanwhile, and they wait for a hedge: 7 to 10 s after
the last run's flood ended, the acknowledgment p99 was 3.0 to 4.2 s.

## Slow machines

The host took half of the CPU time of one honest machine in two of the sets. While the 33 faulty
operators withheld their votes, that machine was the last voter of most slow rounds, which took up to
490 ms, and honest leaders were replaced. Stalling leaders then gave a proof of 4,514 in one set, and
an acknowledgment p99 of up to 5.8 s in the other. Nothing in the protocol can leave out the 67th voter.

## The final runs

The first run of 17 faults met the 4 s target in all of them, and the next two did not; one run had
decided nothing. [The misses](#before-and-after-flow-control) are listed below. Errors of method:

- **Clocks.** The median lag rose from 231 to 351 ms over 90 minutes at one rate, while acknowledgments
  hardly changed. The clocks had drifted 275 ms apart. A slow clock at the leader also makes voters take
  a period for late, which may have caused leader changes in the later runs. That was not separated.
- **Schedules.** Cutting the power of 33 machines took 20 s and shifted the later faults, so a partition
  fell outside its exempt interval. In the second freeze run, the driver started 4.5 s late.
- **Reads.** On loopback a single proof costs an operator under 100 us, so 2,400 calls a second were
  expected to fit easily. Through the tunnel they saturated every operator. Batches and mirrors fit.

A stall of 1.5 s leaves 45,000 requests, which machines with a capacity of 60,000/s drain in another
1.5 s at best. More capacity would therefore shorten the tail. Signatures and execution are the two
largest parts, and execution takes 6.7 us for a transfer with the holdings index against 2.7 us without
it on the larger machines.

## Before and after flow control

Up to `786a4c3`, 5 of 58 faults exceeded 4 s: equivocation with five faulty leaders in a row (5,787, lag
2,226), the `invalid_votes` after it (4,499), `stale_time` (4,076), and two freezes (4,260, and 6,178 while
the host took a third of one honest machine). About 7 s after a flood, the acknowledgment p99 of one second
reached 3.6 to 8.0 s.

With [flow control](../decisions/lanes.md#flow-control-instead-of-rate-meters), none of 38 did, on one other set of
machines, and no second after a flood exceeded 1 s. Two loads of 60,000/s, at the machines' capacity, had an
acknowledgment p99 of 5.7 and 6.3 s instead of 1.8 s. The versions did not run alternately, and the cause
was not investigated.

The first of those fault runs had a p99 of 2,494 to 3,627 ms, a healthy load 2,542 ms (acknowledgment 587), 45,000/s an
acknowledgment p99 of 1,099 ms, and the peak was 197,600/s. At `dcef69a`, 60,000/s took 4.6 s, and the logs show one
cause: leaders were replaced every 1 to 2 s for withheld block signatures. That is not fixed.

The 5,285 ms of the independent check are not fixed either. Three faulty leaders held the lead for 2.65 s, and the honest
one began 50 ms before a period's end, so the backlog waited for the next period.
