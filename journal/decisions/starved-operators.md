# The CPU time of a starved operator

## Problem

With 33 faulty members every quorum needs all honest machines, and [some of those](needed-slow-voters.md) lose half of their CPU time to their host.
This is what an honest machine did in seconds 32 to 58 of scenario 41015, on 100 machines without IFMA and with little steal; medians in cores.

| Verification | Execution | Core and sockets | HTTP | Reads | History index | Log | Outside the operator, for 12,000 packets a second |
|---|---|---|---|---|---|---|---|
| 0.39 | 0.20 | 0.20 | 0.11 | 0.04 | 0.04 | 0.03 | 0.93 |

No snapshot was due. In a profile of scenario 9008, field multiplications and squarings were 54% of verification, scalar arithmetic 8% and copies 4%. The largest function of the core
was the lookup of omitted keys, with a tenth. Everything else was flat.

## Changes

The development machine is a Zen 5 with IFMA and a load average of about 100, so the AVX2 code was selected by hand, and all figures are CPU time.

| Change | Gain by itself | Cost |
|---|---|---|
| The history index and the snapshot pause while the operator is saturated | By the table above, 0.04 cores for the index. | The index pauses for at most 30 s, and not while it gets queries. A snapshot ends up to 40 s later, and a restart meanwhile replays that much more. |
| Hints for the square roots of four million keys in sets of four, computed for all accounts once the operator signs | In jobs of 1,300, a new key took 7.9 to 10.4 us a signature and a prepared one 7.0 to 7.6, in four alternating runs each. By calculation, 97% of two million keys have a hint; the former table held at most 45%, and was empty after a restart. | Without IFMA, up to 104 MiB more, and 2 us for each account at a low priority after a start. |
| An addition copies no coordinate | 5.17 to 5.06 us, the least of 800 batches each | |
| Sums of scalar products are reduced once | 5.06 to 4.92 us, in the same way | 35 lines of own arithmetic, which a test compares with dalek |
| The omitted keys of a packed batch are prefetched | | |

**Why a pause and not a lower priority.** At a niceness of 14 a thread still gets a tenth of a verification thread's share. A lower one would lengthen the time for which a snapshot step,
descheduled with the ledger's read lock, holds up execution. That was not measured. The archive does not pause, because it bounds the disk.

The pause changed the timing of two simulator tests, and exposed a gap in their filter: it withheld a final commit in a `Certificate`, but not as the parent of a proposal. It now withholds both.

## Rejected: votes on the word of `f + 1` members

Each voter sent the hash of its block to the members that had reported saturation. One that had `f + 1` such *attestations* checked only the payload hashes and the owners' signatures.
A second variant then also stopped verifying ahead of proposals, and reported the batches that it had received.

**This must not be built.** A forged transfer needs 67 colluding operators, and would then need 34. We had overlooked that requirement. The prototype was never on main.
It also gained little in the simulator. These are geometric means of the block proof's p99 in seconds, with 25 operators and one run for each seed.

| Machines; seeds | Without | Attestations | And no verification ahead |
|---|---|---|---|
| Four starved; 403, 406, 41015 | 8.1 | 10.9 | 11.0 |
| Two starved; 403, 41015 | 3.6 | 4.7 | 3.4 |
| None frozen, the slowest at 280% of the cost; 403, 41015 | 7.0 | 4.6 | 9.6 |
| The same at 400%; 41015 | 18.4 | 23.4 | |

Attestations to all members gave 7.0 s in the first row and 23.7 s in the last. Simulated rounds wait for freezes, and a machine that skips verification falls behind in execution instead.

## Not built

| Option | Reason |
|---|---|
| Fewer packets on a lane | Ten operators with 330 requests a second each, a round trip of 35 ms and 1% loss sent about 31 data segments and 12 acknowledgments a second on each lane, for 31 kB. Full segments would be 22, and a loaded registry already halves its batches. |
| Coefficients of 64 bits | By count a sixth fewer additions, for a weaker check. |
| Own IFMA code | The machines of this series have no IFMA, and CI may have none. |
| Longer pauses between the turns of a saturated core | A starved thread already finds many messages in each turn. |

The largest item that another operator can take over is the own clients. By estimate they cause 0.75 of the 1.93 cores: HTTP, reads, and the half of the packets that carry the own lane and the calls.
