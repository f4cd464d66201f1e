# The state tree

**Problem.** Every block needs a state root. At 80 million receipts one core must do 800,000 updates a second (aim: 1,300,000) within 5 GB, and 100 operators on one machine leave about 1.5 us for a whole transfer.

**Setup of all figures.** A 32-core Zen 5 virtual machine with AVX-512, shared with compilers and other clusters. Repeats differ by up to 70%, so ranges are given.

## Choice

Ids are dense, so state is a flat array of 32-byte records under an RFC 9162 tree that outside libraries can verify. A commit sorts the changed indexes and rehashes level by level, 64 nodes per call of `Sha256::hash_many` from commonware-cryptography, prefetching the next batch. Keyed stores were not built: in the background research, at this size, QMDB did 250,000 to 290,000 updates a second without commits and NOMT 16,000.

## Each choice by itself

`cargo run --release -p vidalia-merkle --example updates -- 80000000`, with one constant or import changed. Three alternating runs at load average 12 to 14, in thousands of uniform updates a second:

| Variant | Blocks of 3,000 | Blocks of 60,000 | Levels in memory |
|---|---|---|---|
| **chosen: levels from 2, batches of 64** | 934 to 1,076 | 1,285 to 1,356 | 1.28 GB |
| levels from 1 | 978 to 1,178 | 1,249 to 1,515 | 2.56 GB |
| levels from 3 | 770 to 928 | 826 to 1,102 | 0.64 GB |
| one hash at a time (SHA-NI) | 431 to 462 | 502 to 601 | |
| no huge pages | 752 to 799 | 920 to 1,123 | |
| no prefetch | 686 to 997 | 758 to 1,130 | |
| batches of 32 | 979 to 1,074 | 1,186 to 1,424 | |
| batches of 16 | 687 to 1,045 | 1,172 to 1,353 | |

Two earlier runs of the chosen variant gave 856 and 857 (1,036 and 1,152 with large blocks). At 1 million records one run gave 1,583 and 2,600. The requirement is met; the aim is met only with large blocks.

- The design started from level 3, which misses 800,000 in its worst run. The lowest stored level now follows the size: 1 up to 50 million records, 2 up to 100 million, then 3. A growing tree frees its lowest level and copies nothing.
- Wrong guess: the profile shows stalls on bursts of 64 prefetches, so smaller batches should have helped. They are within the noise.
- An array moves once, at 2 MB, from the heap into a mapping of the registry's capacity. Untouched pages cost nothing, so it grows in place, and a tiny ledger maps nothing.

## Roofline

In a block of 3,000 an update changes about 17 nodes, of two SHA-256 blocks each, and 4 leaves of one: 38 compressions. The library's kernel is 60% of the profile, about 17 ns each, which caps this tree at 1.5 million updates a second. Loops that wait for memory are 22%. A larger gain needs a faster SHA-256 kernel of our own; hashes come from libraries, so none was written.

## Copying around the kernel

Eight alternating rounds at 80 million records, while the load average fell from 55 to 24. Thousands of updates a second in blocks of 3,000:

| Variant | Rounds | Median gain |
|---|---|---|
| before | 644, 702, 822, 843, 1,129, 1,009, 1,170, 1,370 | |
| **chosen: one message buffer for parents, prefetches spread over the copy** | 767, 716, 782, 787, 1,207, 1,204, 1,212, 1,492 | 5% |
| the same with `hash_strided` of commonware 2026.12.0, which pads in place | 796, 763, 913, 1,100, 1,134, 1,231, 1,539, 1,571 | 18% |

Three earlier rounds of the chosen variant gained 5 to 34%, and three others -11 to 8%, so its gain is near the noise. The machine's load matters more than either change. `hash_strided` was not adopted: our Ed25519 batch verifier is published only as 2026.10.0 and would have to run on newer sibling crates than it was released with, for a tree that takes 3% of a core at 30,000 transfers a second. Adopt it when the verifier follows.

In two of three later runs from level 1, the rate fell to 76,000 to 139,000 a second for 20 to 30 s and then recovered. The third run, with the same seed, and about 50 others showed nothing like it. We suspect the host, but did not confirm that.

## Execution at 300,000 a second

With blocks of 30,000 at 16 million receipts, the profile's largest parts are the hash kernel, then the request loop, half of which waits for the table of seen ids: at that rate one table has over 10 MB. The holdings index adds 0.5 to 1.2 us at 80 million, including the freed tree level. Nothing was changed: each candidate (probing ids ahead, sorting the changes once for the index and the tree) is worth under a tenth by the profile, and signatures cost twice as much as all of execution.

## Whole execution

`cargo run --release -p vidalia-ledger --example benchmark`: 700 blocks of 3,000 transfers for each distribution. The mean time of `seal_periods` and `execute_block` covers decoding, the result window, the key check, both trees and views. It excludes signatures and request ids, and the batches are in the cache.

| | 1 million receipts, 25,000 accounts, terms of 470 bytes | 80 million, 2 million accounts, terms of 100 bytes |
|---|---|---|
| uniform transfer | 0.80 to 1.33 us | 1.39, 1.58, 2.11, 2.33 us |
| skewed transfer (probability 1 / rank) | 0.65 to 1.17 us | 1.18, 1.29, 1.71, 1.91 us |
| resident after load | 85 MB | 4.15 GB |
| resident with a full window and all views | 0.38 GB | 4.70 GB |
| genesis, all cores | 1.5 to 2.4 s | 6 to 18 s (memory-backed files) |

Resident figures after execution include the benchmark's own tables, about 0.1 GB at full size. The first memory figures were 0.3 to 0.5 GB too high, because the allocator kept the genesis generator's buffers; the generator now runs in its own process.

## Determinism

The tests compare every root with a recursive implementation on another library's single-message SHA-256. The pinned test-state hash, the restart test and the mutation test also pass under `valgrind --tool=none`, whose processor reports neither AVX-512 nor SHA-NI.

## Huge pages in the operator

The benchmarks above had huge pages, but operators of 0.1.0 had none: the allocator's `no_thp` feature turns them off for the whole process (`THP_enabled: 0` in `/proc/PID/status`). The node now turns them on again. Under the system policy `madvise` only the ledger's arrays get them; under `always` the heap does too.

Three simultaneous pairs of the ledger benchmark on one thread, at 80 million receipts and blocks of 5,000, on 32 cores with a load average of about 85:

| | Without | With |
|---|---|---|
| Uniform transfer, us | 3.14, 2.58, 3.00 | 2.74, 2.10, 2.24 |
| The same with the holdings index | 4.02, 4.87, 3.84 | 3.22, 2.72, 3.47 |
| Loading the snapshot, s | 13.9, 13.9, 13.8 | 28.0, 17.5, 19.8 |

Execution takes about a fifth less, and loading 4 to 14 s more, probably because this virtual machine first touches host memory for each huge page. Execution is the main job, so they are on. Loading with small pages and collapsing them afterwards was not tried.

`hash_strided` was tried again for inner nodes, without link-time optimization: 3.61, 3.92 and 3.73 us became 2.87, 5.52 and 3.58. The newer commonware crates add about 100 packages to `Cargo.lock`, so it was not adopted on that evidence.

## Execution at 70,000 a second

A profile of one operator at 80 million receipts, on the shared machine at a load average of 75, gave 3.8 us a transfer for execution, 0.74 for the history index and 0.21 for the log. Of execution, the hash kernel was 55%, the code around it 15%, the request loop 9% and the holdings index about 6%. The kernel alone is thus the roofline, at 1.8 times today's rate, and all of execution is an eighth of an operator among 100.

Each change was added to the previous one. The ledger benchmark ran all variants at once, with the holdings index and blocks of 7,000, on an idle machine without AVX-512:

| Variant | Uniform transfer, us | Decision |
|---|---|---|
| before | 5.22, 4.25, 5.37 | |
| `hash_strided`, levels hashed in place | 4.97, 4.43, 5.47 | see below |
| **a duplicate table with linear probing, prefetched during decoding** | 4.88, 4.12, 5.37 | kept: 2 to 7% in each pair |
| one sort of the changes instead of three | 5.06, 4.54, 5.35 | dropped; a wrong guess |

`hashbrown` cannot prefetch a slot, so the table is now 60 lines of our own. Presizing it was not built: growth was 0.5% of execution.

With AVX-512, seven simultaneous pairs of the tree benchmark from level 3 gave 687, 674, 745, 846, 623, 516 and 689 thousand updates a second before, and 832, 844, 795, 638, 633, 615 and 671 with `hash_strided`: a median gain of 7%, or under 1% of an operator. It needs commonware 2026.12, for which our signature verifier is not released, and a port of `benchmarks/peers`. Only one of its 110 further locked packages is compiled. Commit 2f7c3fc has it, and the next one removes it.

Not built, because each is under 1% of an operator by the profiles: 16-lane request ids (0.12 us in a prototype), passing ids and decoded requests to the history index (0.1 us), and snapshots of changed records (a snapshot takes 19 ms of CPU time a second). The snapshot writer holds the read lock for the copy of 1 MiB; its effect on a saturated machine is still not measured.

The ledger now never builds level 2 at full size, which the holdings index freed anyway. Operators therefore run at the tree benchmark's second line.

Four simultaneous pairs of that benchmark's first line, at a load average of 50, gave 883, 885, 714 and 661 thousand updates a second for release 0.1.0, and 829, 635, 811 and 936 now. They show no difference, and this loaded machine does not reproduce the release's 911,000.
