# A corrupt last write looked torn

**Finder.** block-log.md records it.

**Symptom.** If a power loss dropped the watermark of the last synced write, and that write was also damaged,
the log opened without its vote and reported no damage.

**Cause.** The watermark was written after each sync, and became durable with the next.

**Fix.** A write with a safety state syncs its watermark too, before the vote is sent. So does a start, which can
send a recovered vote. One sync cannot do it: its sectors persist in any order, so every state with one bad sector
is also that of a torn write. Treating every invalid tail as a lost vote was not built, because a common power loss
would then make every operator forget its lock.

**Cost.** A second sync for each vote. `log_benchmark` in the test profile, three alternating runs at a load average
of 50, together with the [file of spans](planted-frame-behind-damage.md):

| Logs | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| 1 | 1.7, 2.6, 2.0 ms | 3.6, 3.1, 2.4 ms | 18, 8, 15 ms | 42, 11, 12 ms |
| 20 in step | 5.3, 4.8, 4.6 ms | 5.8, 5.4, 4.7 ms | 22, 25, 10 ms | 12, 28, 26 ms |

The simulator's cost model still charges one sync of 2 or 4 ms for each write.

**Test.** `report_corrupt_last_vote_after_a_power_loss` in crates/storage/tests/log_faults.rs fails without the fix.
It replaces an expected failure that wrote the old watermark back by hand, which a power loss can no longer do.
