# The archive

## Problem

The log grows by 372 GB on a peak day, or two million segments a year. With those names in the directory, a
restart took 35 s, an idle operator used 82% of a core and one page of changes took 16 s, because every read
and every search for gaps scanned all names. Moving the files away alone would not have changed that.

## The catalog

| Option | Why not |
|---|---|
| One append-only manifest, loaded at the start | 220 MB to read and keep for each year |
| Fixed-size records sorted by height, bisected on disk | Backfilled segments arrive in any order and overlap, and gaps need a second structure |
| An embedded database | Its own log and recovery, outside the simulated disk |
| An interval tree in memory | About 400 MB a year |
| **Files of 4,096 entries that start with their merged key ranges** | Chosen: 482 small reads a year, and gaps follow from the ranges alone |

Local segments are grouped in the same way in memory. Two scans read every segment's index after each start,
to find unsigned periods. Through an archive that is six million requests a year, so an entry also lists
its signed periods.

`year_benchmark`, release build, tmpfs, a shared machine at a load average of about 50:

| History | Open | List the gaps | Read a recent block | Find an old segment | Memory |
|---|---|---|---|---|---|
| 1 day, archived | 0.1 ms | 0.8 us | 2.4 us | 10 us | 3.7 MB |
| 1 year, archived, three runs | 4.0 to 5.9 ms | 15 to 23 us | 4.8 to 8.3 us | 0.63 to 0.94 ms | 9.3 MB |
| 10 years, archived | 40 ms | 175 us | 41 us | 0.79 ms | 12 MB |
| 1 year, local, empty files | 2.5 s | 93 us | 24 us | 0.19 ms | 187 MB, at most 340 |

docs/history.md has the same on a real process. Its old segments have periods but no heights, because a real
chain cannot be put at height 315 million. A year in one directory took 13 s to start and 26% of a core, and the
first guess was that listings caused both. A second model profiled it, at a load average of 45 to 70:

| Cause | Cost | State |
|---|---|---|
| A start lists the 1,971,000 names at least eight times | over 60% of the first 6 s of CPU time | shards |
| Each snapshot lists them again | 7 s in the kernel's listing every 120 s, or 6% of a core | shards |
| `list_signed_periods` counted its results before each segment, in quadratic time | `status` still failed after 200 s and 152 s of CPU time; now it succeeds after 65 and 76 s, with 49 and 60 s (test profile) | fixed |
| The search for checkpoint gaps opens every local segment | most of those 49 to 60 s | shards |
| The simulated segments have no checkpoints, so the scrubber reports 64 lost a second, and a loss restarts that search | 74% of a core in total | the segments now have checkpoints, and a search skips signed ranges |

## Shards

| Option | Why not |
|---|---|
| List once and cache the names | A start still takes seconds, and the names take 150 MB a year |
| A default archive in a subdirectory | It writes each segment twice, cannot be pruned, and conflicts with a later `archive_url` |
| **Rename 4,096 segments into a subdirectory with a manifest file** | Chosen: it reuses the archive's catalog, and pruning and archiving only move the files back |

A snapshot creates at most one shard, for which it reads 4,096 indexes. That was not timed on a real disk. The first
new measurement was wrong: the benchmark wrote invalid headers. It did show that a corrupt local checkpoint gave
`internal`. Why `status` needs about 2 s longer with either kind of year was not examined.

## Damage that looked like pruning

Queries do not cross a gap, so a corrupt segment made everything below it `period_expired`. They now give `not_ready`
while any gap overlaps heights that were found corrupt. Treating every gap of an unpruned log that way was rejected:
if all peers have pruned those blocks, clients would retry for ever.

## Trust

A hash of the whole segment would cost 64 MiB for each block read. The frames' CRC-32 costs nothing, but whoever
can write to the bucket can forge it. Chunk hashes in the manifest would be 16 GB a year. They are therefore at
the start of the object, and the manifest has their hash. Keys contain that hash, so a repeated upload after a
crash, or an operator with a new disk, never meets another content under its key.

`object_store` 0.14.3 needs `with_fsync` for directories, and `PutMode::Create` in a single request. Without
keys it asks a metadata service, so the operator reads the two variables itself and stops without them.

## An archive that fails

- **Unavailable is not corrupt.** Corruption starts a backfill, and every other storage error ends the process.
  A third kind was needed.
- **An unmounted directory looks like one whose objects are all lost**, and uploads would go to the disk below
  the mount point. A marker object tells the two apart.
- **A hanging archive holds threads** that also serve peers and write snapshots. Failing fast for a fixed time
  would still block them at each retry. After one timeout, all reads fail until the archiver's own thread gets an
  answer. A slow archive that never times out can still delay the backfill of peers.
- **The search for an unsigned period bisects all heights**, so its first probe is in the archive, and a failed
  read ended it. The periods of a recent outage would have stayed unsigned. An unavailable block now counts as older.
- **Old checkpoints and blocks were read on the threads of proofs.** Archived ones now use those of history.
- **The scrubber** would have downloaded 2.6 TB a month. It skips the archive, of which one random block is read
  every 10 s. That finds wide damage only; the other operators' copies are the protection against the rest.

## A full disk

Archiving frees space only after a write, that of the manifest. Renaming the segment to its hash and truncating
it needs no space, but makes a second form of the manifest. A reserved file of 1 MiB is simpler. Pruning ran only
after a snapshot, which needs space, so both now also run before the log opens. That early pruning does not wait
for the search for unsigned periods.

The days until a disk is full come from its free space, not from the log's growth, so they include the index, the
terms and other programs. Snapshots and merges take gigabytes for a while, so the estimate compares the maxima of
two halves of the window instead of fitting a line.
