# Restart

**Problem.** The slowest of 100 operators took 44 to 51 s to sign again; 20 s are required. It hashed the snapshot, and then executed and hashed each block of up to 175 s: a snapshot interval and the 55 s in which the next snapshot is written.

## Options

| Option | Result |
|---|---|
| Execute the blocks in full and hash the receipts once | An earlier prototype: 10.7 to 15.3 s for 3.3 million transfers. At 70,000 a second there are 12 million. |
| **Apply the logged outcomes, and hash once** | Chosen. No duplicate check, key check or payload hash, and request ids only for the last 60 s. |
| Compare the result with the logged root | That trusts the log. The newest logged checkpoint is at most a few periods older and is signed, so the state is as trustworthy as a snapshot, and the replica treats it as one. The blocks after it replay as before. |
| Snapshots of changed records every 20 s | Not built. Applying the whole log took at most 3.4 s. |
| Store the tree's levels in the snapshot | Not built. 12 million uniform changes touch 70% of the groups of 8 receipts, and the others would go unverified. |

If the root differs, either the snapshot or the log is damaged. The operator then verifies the snapshot by itself and replays in full, so the fast path decides nothing about repair. In 89 simulator tests it was taken 2,465 times and never fell back.

The restored state skips a snapshot that the killed process was writing. The operator writes the restored state instead, or restarts within every 175 s would let the log to apply grow for ever.

## Measurements

One operator on 2 cores of a shared 32-core machine (load average 50 to 90), 80 million receipts, a snapshot outside the page cache, and 11.9 million transfers in the log, which was cached. Seconds until consensus starts, alternately:

| Variant | Runs | Peak memory |
|---|---|---|
| Full replay | 39.3, 37.7, 52.8 | 5.1 GB |
| Logged outcomes | 10.7, 9.6, 11.6 | 4.4 GB |
| The same without the lowest tree level, and evicting the snapshot's pages | 10.7, 13.2, 16.4, 16.3 | 3.8 GB |

In the second row, reading took 1.3 to 2.8 s, the log 2.4 to 2.8 s, hashing 5.2 to 6.2 s and the indexes 0.5 s.

The third row shows no gain in time, and is not comparable: that build also rebuilt the history index, whose format had changed (4 s of CPU time), and its last two runs did not directly follow another process's exit, so they read for 7 s into cold memory. It was kept for its memory. That it saves time on a machine of 8 GiB, where the page cache is cold too, is an inference.

## Huge pages

Loading had become slower with huge pages. The cause is free page reporting: these virtual machines return free blocks of 2 MB to the host after about 2 s. Touching 2 GiB, three times each:

| | 6 s after the memory was freed | At once |
|---|---|---|
| Huge pages | 8.0, 7.7, 6.7 s | 0.09, 0.07, 0.07 s |
| Small pages | 0.99, 0.98, 1.14 s | 1.01, 0.96, 0.93 s |

Small pages presumably came from fragments that are too small to report, of which a large, busy machine has many. The delay is the host's, so huge pages stay on. A restart that follows the exit at once reuses the old process's memory.

## What bounds the time

Applying the log costs about 0.25 us of wall time a transfer on 2 cores, which is under 2% of the time that it covers at 70,000 a second. Hashing is constant. A slow disk dominates both: the snapshot and the log are 4.6 GB, or 35 s at 125 MiB a second if neither is cached. An operator whose log has no checkpoint after its snapshot replays in full.

## Under load

One of four operators at 30,000 transfers a second, killed just before a snapshot was due, signed again after 10.2 s and 19.8 s of CPU time: 7.7 s of loading, 0.2 s of replay and 1.8 s of catch-up. It had all 32 cores, at a load average of 70. This was one run.

## At 800 million receipts

`scripts/measure-restart` on an idle Zen 3 machine without AVX-512: 2 cores, 11.25 million logged transfers, a snapshot outside the page cache. Seconds, three runs:

| | Reading | The log | Hashing | Until consensus starts | Until signing |
|---|---|---|---|---|---|
| 80 million, release 0.2.0 | 1.8 to 1.9 | 2.1 to 2.3 | 7.9 to 8.0 | 12.2 to 12.6 | 13.0 to 13.4 |
| 80 million | 1.2 to 1.3 | 2.5 to 2.9 | 3.4 to 3.6 | 7.7 to 8.1 | 8.5 |
| 800 million, 80 million active | 3.0 to 3.2 | 3.0 to 3.3 | 4.9 to 5.1 | 11.4 to 12.1 | 12.2 |

The last column of the new build is one run. In the other two, the witness rightly refused the older copy that the script had restored; the script now gives each run its own.

**Roofline.** At 800 million the trees take about 390 million SHA-256 blocks, or 3.9 s on 2 cores at 20 ns. The rest is mostly page faults for 6.3 GiB and one TLB miss for each logged transfer.

| Change, at 800 million and 7.7 million transfers, on a busy machine | CPU seconds, one run each |
|---|---|
| Before | 38.3 for a whole operator |
| [Interleaved hashing](interleaved-hashing.md) | 26.2 for the ledger |
| The terms tree read in place beside the receipts; no list for a single operation; no branch on a sibling's side; one population count for a page | 23.0, not separated |

Going below 10 s would need the roots of unchanged pages in the snapshot, which only a checksum would then protect. That was not built. Memory that a virtual machine has returned to
its host adds up to 3.5 s of CPU time for each GB.

## On 100 machines

**Problem.** The slowest of 100 signed after 24 to 36 s, so the aim was half of the CPU time. The result is a fifth less.

A Zen 4 machine with AVX-512 at load averages of 70 to 130, 2 shared cores, 80 million receipts and 3.7 million logged transfers. CPU seconds in one profile of each build:

| Part | Before | After | Change |
|---|---|---|---|
| Hashing, with building the messages | 8.0 | 6.5 | [An own kernel](interleaved-hashing.md#with-avx-512), and slices that stay in the cache |
| Portfolio counts | 0.8 | 0.4 | The ledger takes over the counts of the last period's start, and the changes since |
| Site index | 0.4 | 0.2 | One update for each run of a site's receipts; it runs beside the split index |
| Index of request ids | 0.3 | 0.1 | Prefetching |
| Applying the log | 0.7 | 0.6 | None; almost all of it is one TLB miss for each transfer |
| Page faults | 0.1 | 7.1 | Chance: only the second run got memory that the host had taken back |

`scripts/measure-restart`, alternately, with two starts in each run. The state of 800 million has 80 million active, no logged transfer, and empty files of terms and retired receipts, which loading does not read.

| | User CPU, s, before | After | Until signing, s, before | After |
|---|---|---|---|---|
| 80 million, 6 starts | 12.6 to 13.8 | 9.6 to 10.4 | 10.1 to 17.1 | 8.6 to 11.5 |
| The same, 25 minutes later | 11.9 to 15.5 | 10.5 to 11.1 | 8.5 to 10.8 | 8.1 to 9.8 |
| 800 million, 6 starts | 16.8 to 17.4 | 13.1 to 14.2 | 12.1 to 15.8 | 10.2 to 13.7 |

Peak memory stayed at 3.6 and 6.0 GiB. Without AVX-512 the kernel is the earlier one, so expect about half of the gain.

### Prefaulting

Touching 4 GiB of huge pages took 0.2 s at once and 1 s after they were freed, 0.3 s after 3 s, and 5.3 s after 8 s. The loader used to touch its memory over 10 s, and the levels last.
One thread now makes the dense records and all levels resident while the other starts to read. That can only help a start that follows the kill within seconds, as under `deploy/vidalia.service`.

**Its gain is not measured.** Other processes freed memory all the time, so only 3 of those 36 starts took over 1 s more system time than usual: two before the change and one after it.

### Not built

| Option | By calculation |
|---|---|
| Roots of pages of 128 in the snapshot, verified on first use | 3.7 million uniform transfers change 99.7% of them. |
| The views' page roots, written in each period | 1.25 MB a second, and the blocks after the newest checkpoint still change most pages of 1,024. |
| Level 3 in the snapshot | It saves about 3.5 s of hashing. The snapshot grows by 320 MB, a patch from 14 to 46 bytes a change, and execution must verify each group before its first use. |
| Hashing each chunk as it is read | It overlaps a slow disk, and hashes the changed third of the groups twice. |
