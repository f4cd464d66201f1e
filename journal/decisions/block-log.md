# The block log

**Problem.** Every vote waits for one synced append: 10 a second, 400 KB each at 30,000 transfers a second. The same bytes are the history, 350 GB a day, so they must not be written twice, and neither a restart nor a read may scan them. After a crash the log must also tell a torn tail, which is harmless, from the loss of a synced vote, after which the operator must abstain. Mistaking the first for the second is not safe either: after a power loss of all operators, all would abstain for ever.

Measurements are from a shared 32-core virtual machine with ext4 on a virtio disk whose flushes may stop in the host's cache. Power loss is tested only in simulation.

## Torn tail or corruption

These options were compared on paper.

| Option | Why not |
|---|---|
| Stop at the first invalid frame and call it torn | A flipped bit silently rolls back votes. |
| Call it corruption if a valid frame follows | Unsynced sectors persist in any order, so a valid frame may follow a torn one. |
| Put the synced length in each frame, or append a marker after each sync | Recovery must search for the next frame inside batch payloads, which a faulty lane chooses. It could plant a marker and turn a power loss into amnesia. Preventing that needs a secret salt. |
| **A watermark in the header, overwritten after each sync** | Chosen. No search, and it also detects a truncated file. It costs one more dirty page in the next sync. |

The watermark is not synced by itself, which would double the latency of a vote. So it lags by one write after a power loss, and corruption of exactly that write looks torn.

`report_damage_at_every_byte_of_active_segment` flips a bit in each byte of a segment, the last record included, and `keep_synced_records_after_power_loss_at_every_operation` checks the other direction.

## Batches once, segments independent

A vote writes the batches and the commit refers to them by offset. References across segments would tie pruning, moving and recovery to earlier files, so a new segment instead copies the uncommitted blocks: two blocks in 160, or 1.2% more bytes. Recovery then reads one file.

The catalog of sealed segments is their file names, which hold their key ranges. A catalog file would be rewritten at each rotation in time linear in the history, and could disagree with the directory. One first height per segment was not enough: execution records and checkpoints arrive later than their blocks, and backfilled segments arrive in any order.

## Measurements

`cargo run --release -p vidalia-storage --example log_benchmark -- /tmp LOG_COUNT ROUND_COUNT`, with 100 batches of 4 KB a round, one run each at a load average of 5 to 11:

| Logs, rounds | Append and sync: p50, p99, max | Open | Read 100 batches, p50 |
|---|---|---|---|
| 1, 200 | 1.7, 2.4, 3.9 ms | 22 ms | 0.22 ms |
| 100 in step, 170 | 25, 35, 126 ms | 17 ms | 0.21 ms |

In step, 40 MB arrive at once and take 25 ms. Eight writers of 32 MiB files reached 2.1 and 3.5 GB/s on this disk, which would take 11 to 19 ms, so preallocation or direct I/O could gain at most about a half; neither was built. Each run includes one rotation, which adds three syncs.

## What the tests found

A process that is killed between a rename and the directory sync leaves a segment that the next process sees and appends to, but that a later power loss removes with all its votes. A single fault at every operation did not show this; random sequences of kills and power losses did. Opening now syncs the directory first. For the same reason it rewrites and syncs the frames above the watermark.

Pruning first removed only full 64 MiB segments. With small blocks one segment covers hours, so a pruning operator now also ends a segment after each snapshot interval.
