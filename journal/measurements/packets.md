# Packets on the slowest machine

## Problem

While 100 degraded machines drained a backlog, the rate stayed at 50,000 requests a second. That looked like the window, but a fifth of the machines had no idle time.
On one that served hardly any client, the operator ran on 1.07 cores, and the kernel and the machine's tunnel on 1.33. Healthy machines spend 0.53 cores there at 75,000 a second.
That machine sent 17,000 segments a second, the tunnel's included, although its lane was nearly empty: they were acknowledgments.

A lossy connection uses BBR, which paces a batch in pairs of packets. The core read each pair, and Linux acknowledged it.

## Options

| Option | Verdict |
|---|---|
| Batches as datagrams with parity | Not built. It removes all acknowledgments and [at most 75 ms](../decisions/unpaced-rounds.md#the-hold-time-hardly-matters), but adds a sixth in parity. It also needs open UDP ports, keys, pacing, a socket for each peer and a fallback to TCP. |
| Omitting the public key and packing the body, 139 to 87 bytes | Built next; see below. |
| CUBIC on lossy lanes | By calculation it carries 220 to 350 kB/s to a peer, and a lane in a burst needs up to 240. |
| **Reading a lossy lane once in 20 ms** | Chosen. |

With a fixed receive buffer, Linux delays the acknowledgment of unread segments until they are read. Over loopback with an MTU of 1,500, batches of ten pairs 3 ms apart:

| Time between reads | Segments | Reads | Acknowledgments |
|---|---|---|---|
| 1 ms | 400 | 200 | 200 |
| 15 ms | 400 | 58 | 58 |

The first read after a pause is immediate, so a report or a small batch does not wait. A longer batch waits 10 ms on average. A lane counts as lossy by the gaps in its *received* stream,
because a machine without clients sends too little to notice losses of its own.

## Packed batches

In the next series the median machine still spent 1.1 of 2.2 busy cores outside the operator, on 19,000 packets a second. A transfer has 64 bytes of signature,
32 of a key that every ledger holds, and 43 of length and body, of which about 17 differ from its neighbor. The driver packs a broadcast batch and restores it before the core sees it,
so signatures, the log and the simulator are unchanged. The simulator therefore overstates a lane's bytes by 60%.

An independent test on real processes found that an owner omitted keys at heights before its own snapshot, so peers had to fetch those batches. It now names no earlier height.
A receiver that has just loaded a snapshot tries that snapshot's keys, so it lacks only those replaced in the 128 blocks before, and then fetches the batch.
That stays: snapshots would otherwise need a history of keys, and a request with a replaced key is rare unless it is deliberate.

| Which key an omission means | Verdict |
|---|---|
| The receiver's current one | Rejected on paper. One account that rotates its key in every block and writes to every lane would make all operators fetch all batches. |
| The current one, with a short fingerprint to choose among recent ones | Rejected on paper. The account's owner can find colliding keys. |
| **That at a height which the batch names** | Chosen. The ledger keeps the replaced keys of 512 blocks, and whole keys in place of prefixes: 20 bytes more for each account. |

## On 100 machines

Scenario 41015, one run each, on different machines: the first had no IFMA and the second all had it, which does not affect packets. Both changes landed between the runs, with fewer batches
(4.6 to 6 a second in a lane, not 5 to 9) and changes to clients and deadlines, so **their gains were not measured one by one**. Figures are of the median honest machine.

| | Before (99e6d76d) | After (8f9ce2fa) |
|---|---|---|
| Packets a second, in and out | 19,100 | 12,200 |
| Cores outside the operator | 1.11 | 0.74 |
| Bytes sent, MB/s | 10.3 | 6.2 |
| Acknowledgment in the first burst, p50; p99 of its worst 2 s | 2.2; 3.2 s | 1.3; 1.7 s |
| Block proof p99 of the run | 5.4 s | 5.1 s |

No batch failed to unpack. The p99 hardly moved, because it now comes from one machine that lost 1.8 cores to its host and whose share every signature needed; see [unpaced-rounds.md](../decisions/unpaced-rounds.md#verification-that-nobody-needs).
