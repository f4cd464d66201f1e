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
| The history index and the snapshot pause while the operator is saturated | At most 0.04 cores for the index and 0.03 for a snapshot. No gain in latency was shown; see below. | The index pauses for at most 30 s, and not while it gets queries. A snapshot ends up to 40 s later, and a restart meanwhile replays that much more. |
| Hints for the square roots of four million keys in sets of four, computed for all accounts once the operator signs | In four operators at 15,000 transfers a second by two million accounts, verification took 0.130 to 0.136 cores without the preparation and 0.111 to 0.116 with it, in three alternating runs each. In jobs of 1,300, a new key took 7.9 to 10.4 us a signature and a prepared one 7.0 to 7.6, in four alternating runs each. By calculation, 97% of two million keys have a hint; the former table held at most 45%, and was empty after a restart. | Without IFMA, up to 104 MiB more, and 2 us for each account at a low priority after a start. |
| An addition copies no coordinate | 5.17 to 5.06 us, the least of 800 batches each | |
| Sums of scalar products are reduced once | 5.06 to 4.92 us, in the same way | 35 lines of own arithmetic, which a test compares with dalek |
| The omitted keys of a packed batch are prefetched | In the same six runs, unpacking took 364 to 398 ms without and 157 to 317 ms with it, for 600,000 requests. The core's total did not change measurably. | |

An earlier series of those six runs, at 20,000 a second, measured no process in five of them, by a fault of our script. Its last run had the changes, and left 496 writes unknown at a load average of 340.

**On 100 machines**, scenario 41015 with four emulated starved machines ran once before these changes and once with all but the last form of the pause. Other changes came in between.

| Median honest machine, seconds 32 to 58 | Verification | Core | Index | Block proof p99 at the worst driver | Greatest steal, cores |
|---|---|---|---|---|---|
| Before | 0.386 | 0.201 | 0.037 | 3.5 s | 1.05 |
| After | 0.338 | 0.189 | 0.036 | 6.5 s | 1.45 |

### The pause on real processes

Four operators took 25,000 transfers a second, and one withheld its votes. For 10 s another had one core, shared with busy loops and with the machine's other jobs. Each cell has the
cores that it got, those of its index, and the block proof's p99, for three alternating runs.

| | Without the pause | With it |
|---|---|---|
| One busy loop | 0.60, 0.012, 0.3 s; 0.63, 0.013, 0.5 s; 0.55, 0.012, 0.3 s | 0.59, 0.013, 0.3 s; 0.62, 0.014, 0.4 s; 0.62, 0.014, 0.6 s |
| Three; only a current index pauses | 0.41, 0.013, 1.9 s; 0.44, 0.013, 1.6 s; 0.41, 0.014, 6.4 s | 0.36, 0.011, 4.1 s; 0.50, 0.010, 2.8 s; 0.38, 0.008, 16.2 s |
| Three; **any index within 30 s of being current** | 0.42, 0.012, 0.8 s; 0.36, 0.011, 0.8 s; 0.51, 0.010, 0.9 s | 0.50, 0.012, 0.3 s; 0.27, 0.002, 18.9 s with 782 unknown outcomes; 0.54, 0.013, 0.4 s |

The first form hardly paused, presumably because a starved index never becomes current. The second did in its one saturated run. With three loops, four of six pairs were worse with the pause.
The other jobs changed the operator's CPU time by up to half, and the pause can move 3% of it, so we take that for noise. **We did not prove it**; it needs an idle machine.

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
| Fewer acknowledgments | With batches of five segments, a receiver sent two for each. Reading every 40 ms instead of 20, or clearing `TCP_QUICKACK` after each read, saved at most 6%. |
| Coefficients of 64 bits | By count a sixth fewer additions, for a weaker check. |
| Own IFMA code | The machines of this series have no IFMA, and CI may have none. |
| Longer pauses between the turns of a saturated core | A starved thread already finds many messages in each turn. |

The largest item that another operator can take over is the own clients. By estimate they cause 0.75 of the 1.93 cores: HTTP, reads, and the half of the packets that carry the own lane and the calls.
