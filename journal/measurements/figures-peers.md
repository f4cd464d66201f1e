# Components and peers

`benchmarks/peers` runs Vidalia and the commonware crates of version 2026.10.0 in one program. It has
its own workspace and lock file, and needs Linux.

```sh
cd benchmarks/peers
cargo run --release -- tree --directory /dev/shm/peers --record-counts 1000000,8000000,80000000
cargo run --release -- shares --repeat-count 21
cargo run --release -- signatures
cargo run --release -- consensus     # about 40 minutes of CPU on 4 threads, and 7 GB
```

The machine is a 32-vCPU Zen 5 virtual machine with AVX-512, shared with other work. Its load changes
the speed of one core by up to 2.5 times, so compare within a table. A cell is the median, then the
range, of three runs unless stated.

| Measure | Required | Aim | Result | Against the peer |
|---|---|---|---|---|
| [Updates at 80 million records](#state-tree-and-qmdb) | 800,000/s | 1,300,000/s | The median meets the requirement. The slowest run misses it; only the fastest meets the aim. With the holdings index, a busy machine misses it. | 2.0 to 3.5 times as fast |
| [33 invalid shares](#threshold-recovery) | 100 ms | 10 ms once known | Both met with the core at full speed. At its slowest, the worst order misses 100 ms. | 2.5 times as fast, each in its worst order |
| [Commit gap with 33 frozen](#consensus-with-33-frozen) | | half the peer's | Missed against tuned timeouts | About equal to a stable leader, longer than rotating leaders; 3 to 6 times shorter than with alto's timeouts |
| [A signature without IFMA](#request-signatures) | the fastest library | 12 us | Both met from batches of 64 on | 2.4 to 3 times as fast in batches of 1,024 |
| [Execution](#execution) | 150,000/s | 300,000/s | One thread meets the aim without the holdings index, and in two of three runs with it. | |

## State tree and QMDB

Each store runs alternately in its own process on one core, with its files in memory. A run reopens
the store, checks its root, warms it up, and times 1.2 million uniform read-modify-write updates of
32-byte records for each block size, with a root after each block. Load average: 25 to 105.

| Records | Store | 1,000 updates/s, blocks of 3,000 | Blocks of 60,000 | Reopen, s | Resident, GB |
|---|---|---|---|---|---|
| 1 million | Vidalia | 1,659 (1,658 to 1,991) | 2,597 (2,580 to 3,490) | 0.11 (0.08 to 0.40) | 0.13 |
| | QMDB | 466 (458 to 620) | 560 (493 to 713) | 0.98 (0.85 to 1.14) | 0.92 (0.78 to 0.92) |
| 8 million | Vidalia | 1,480 (1,331 to 1,494) | 2,164 (1,916 to 2,210) | 0.70 (0.66 to 0.80) | 0.58 |
| | QMDB | 327 (303 to 329) | 485 (484 to 537) | 9.0 (3.3 to 9.7) | 1.9 (1.8 to 2.0) |
| 80 million | Vidalia | 911 (744 to 1,549) | 1,467 (1,000 to 2,043) | 8.0 (4.3 to 12.4) | 3.9 |
| | QMDB | 464 (210 to 467) | 582 (285 to 614) | 64 (55 to 81) | 9.9 (9.3 to 10.4) |

QMDB is `current::unordered::fixed` with 8-byte keys, staged reads and mimalloc. Its memory includes a
page cache of 64 bytes per record plus 0.3 GB, sized to hold every record. Neither side syncs to disk
while it is timed.

| Side | Work that it omits |
|---|---|
| Vidalia | A key index, because ids are dense. An operation log, because the block log and snapshots make it durable. It cannot exceed memory, as QMDB can. Views of past checkpoints are off here and on under [Execution](#execution). |
| QMDB | Commits. Rehashing the records on reopening, which Vidalia does. |

**Roofline.** In a block of 3,000, an update at 80 million records takes 38 SHA-256 compressions.
The library's 16-lane kernel is about 60% of the profile, so the limit with that kernel is about 1.7
times the measured rate. The rest is cache misses and copying.

### Stored levels and memory

The tree stores its upper levels and recomputes lower nodes from the records. At 80 million records,
which take 2.56 GB:

    cargo run --release -p vidalia-merkle --example updates -- 80000000

| Lowest stored level | Resident, GB | 1,000 updates/s in blocks of 3,000, load average 60 to 105 | At load average 40 | Used at this size |
|---|---|---|---|---|
| 1 | 5.19 | 942 (857 to 1,053) | 1,725 (1,719 to 1,748) | No; double `MAX_BASE_NODES` to measure it |
| 2 | 3.93 | 801 (798 to 992) | 139 (76 to 1,556) | Without the holdings index |
| 3 | 3.29 | 685 (660 to 696) | 1,169 (1,056 to 1,317) | With the holdings index (the default), which takes the freed memory |

At load average 40, two of the three runs slowed down about 15 times for 20 to 30 s, starting before
the change to level 2. The cause is unknown.

## Execution

One thread executes transfers among 80 million receipts with 64-byte terms and 2 million accounts.
The time covers decoding, deduplication, the rules, both trees and views, but no signatures. Skewed
traffic picks a receipt with probability 1 / rank. Load average: 25 to 57.

```sh
options="--directory DIR --receipts 80000000 --accounts 2000000 --terms-bytes 64"
# For 300,000/s, add --block-size 30000 --blocks 200 to the options.
cargo run --release -p vidalia-ledger --example benchmark -- $options --genesis
cargo run --release -p vidalia-ledger --example benchmark -- $options
```

| | Blocks of 3,000 (30,000/s) | Blocks of 30,000 (300,000/s) |
|---|---|---|
| Skewed transfer, us | 2.1 (1.9 to 2.2) | 1.6 (0.9 to 1.7) |
| Uniform transfer, us | 2.3 (2.2 to 2.6) | 1.9 (1.1 to 2.2) |
| Uniform transfer with the holdings index, us | 3.8 (3.2 to 3.9) | 2.5 (1.5 to 3.5) |
| Creating a period's view, ms | medians 0.5 to 1.7, at most 4.0 | medians 0.3 to 0.9, at most 1.3 |
| Resident with all views and a full result window, GB | 4.7 | not measured |

300,000 transfers per second allow 3.3 us each. An operator builds the holdings index at start unless
`[queries] index_on_demand` is set. [Recovery](../../docs/recovery.md) has the memory of a whole operator.

## Request signatures

CPU time in microseconds for one signature from its bytes, on one Zen 3 core with AVX2 and without AVX-512, at a load
average of 71. Each key signs once. Cells are medians of 11 alternating runs; the slowest run took up to 1.6 times as long.

| Batch size | 16 | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|---|
| Vidalia, new keys | 18.8 | 11.7 | 8.9 | 7.7 | 7.1 |
| Vidalia, recently seen keys | 17.4 | 10.2 | 7.6 | 6.2 | 5.7 |
| commonware | 41.9 | 35.4 | 27.7 | 25.7 | 23.2 |
| ed25519-zebra 5.0 | 24.5 | 23.1 | 20.3 | 18.3 | 17.7 |
| ed25519-dalek 3.0 | 25.3 | 23.9 | 22.2 | 20.2 | 18.8 |
| solana-ed25519 0.3 | 23.6 | 22.6 | 21.1 | 18.8 | 17.9 |
| aws-lc-rs 1.20, which has no batches | 41.7 | 41.7 | 41.7 | 41.5 | 41.8 |

**Roofline.** In a batch of 1,024, a signature by a new key takes 446 field multiplications and 504 squarings. With four
vector instructions a cycle at the nominal 2.45 GHz, that is 5.0 us. With IFMA, operators use commonware.

On 32 idle cores of that kind, ten operators with 2 cores each commit 75,000 transfers a second for 10 s over loopback.
In three runs, the p99 to a block proof was 543 to 569 ms, and an operator used 16 to 18 us for a transfer:

    vidalia-testbed run --directory DIR --operators 10 --receipts 2000000 --accounts 200000 --terms-bytes 16 \
        --cores-per-operator 2 --rate 75000 --seconds 10 --report FILE

## Threshold recovery

Encoded shares of 100 members arrive one at a time until 67 give a verified signature. Invalid shares
collude: they are subgroup points whose errors cancel in pairs. Both sides combine optimistically and
use `blst`; the peer is `optimistic_assemble` of Simplex's threshold scheme with signatures in G1.
The figures are CPU time, over 21 alternating runs.

| Invalid shares | Vidalia checkpoint, ms | Vidalia block, ms | commonware, ms |
|---|---|---|---|
| none | 2.8 (2.7 to 4.1) | 2.8 (2.7 to 4.1) | 5.4 (5.1 to 7.8) |
| 1 | 19.6 (19.1 to 25.7) | 17.7 (17.1 to 19.0) | 27.2 (26.2 to 32.8) |
| 33 first | 26.9 (26.0 to 34.1) | 43.9 (42.9 to 59.4) | 69.4 (67.7 to 102.5) |
| 33, every second | 28.4 (26.4 to 35.8) | 48.9 (45.3 to 62.7) | 130.6 (120.8 to 172.7) |
| 33, every third | 32.6 (26.9 to 42.3) | 61.4 (52.5 to 84.8) | 179.7 (163.2 to 250.0) |
| 33, 7 of every 8 | 32.3 (27.2 to 50.2) | 60.3 (48.8 to 93.4) | 100.6 (91.1 to 164.3) |
| 33, 7 of every 8, 2 late | 42.3 (33.0 to 50.3) | 89.6 (71.8 to 102.6) | 155.9 (121.7 to 182.8) |
| 33 after 66 valid | 37.1 (29.8 to 50.1) | 59.1 (48.4 to 82.2) | 172.8 (143.6 to 244.9) |
| 33 at random | 31.7 (28.8 to 40.9) | 64.2 (58.1 to 84.0) | 162.0 (139.7 to 203.8) |
| 33 first, senders known | 4.1 (3.8 to 5.2) | 5.4 (5.0 to 6.7) | 6.3 (5.6 to 7.5) |

Checkpoint shares have [proofs](../../docs/signing.md#share-proofs); block shares and votes are searched with pairings. The
core's speed varied by half during the run, so compare within a row.

The peer omits known senders, which its network layer blocks. Vidalia checks two of them, because a
repaired operator may be needed for the quorum, and omits the subgroup check of each share when the
combination verifies.

**Roofline.** Without proofs, naming 33 senders takes at least 33 pairing products of 0.75 ms or less, and the worst
order takes about 53. With proofs it takes two.

## Consensus with 33 frozen

100 validators run in each project's deterministic simulator, in five regions with round trips of 20
to 80 ms between them, plus about 2 ms each way. The leader and 32 others freeze together: either its
32 successors or random ones. The figure is the longest time between two commits at any live
validator, onset included, over three seeds. Simulated time does not depend on the machine.

| Longest commit gap, ms | 33 adjacent | 33 random | Healthy |
|---|---|---|---|
| Vidalia | 2,129 (2,114 to 2,151) | 749 (738 to 814) | 160 (159 to 160) |
| Simplex, stable leader, matched timeouts | 2,487 (2,486 to 2,487) | 833 (521 to 834) | 102 |
| Simplex, rotating leaders, matched timeouts | 1,975 (1,973 to 2,288) | 399 (399 to 422) | 66 |
| Simplex, rotating leaders, alto's timeouts | 12,474 (12,473 to 12,554) | 2,174 (2,153 to 3,197) | 66 |

The timeouts for a proposal, a certificate and a silent leader are 250, 600 and 601 ms when matched to
Vidalia's, and 1, 2 and 11 s in alto, commonware's reference blockchain. The stable leader proposes
every 100 ms; rotating leaders are unpaced and in round-robin order. Simplex's unpredictable leader
election, which rules out the adjacent case, was not run.

| Side | Work that it omits |
|---|---|
| Both | Real signatures, and limits on CPU and bandwidth. Simplex sends every vote to every validator, and Vidalia only to the leader. |
| Simplex | Payload transfer, execution and checkpoints. Its disk writes take no time; Vidalia's take up to 6 ms, and its commits count once executed. |

**Roofline.** Both protocols pass each frozen leader with one all-to-all round of about 42 ms, so 33
in a row cost 1.4 s, besides detecting the first and one commit.
