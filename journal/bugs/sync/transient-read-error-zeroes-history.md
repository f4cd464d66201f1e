# A transient read error replaced history with zeros

**Finder.** A model that tested disk faults.

**Symptom.** Reads of a sealed segment failed while it was moved or uploaded. Zeros were stored and the intact
original was removed, at the only operator that kept the history.

**Cause.** Both copied each unreadable sector as zeros, and relied on a repair from peers.

**Fix.** A segment or a manifest file is copied only if all of it can be read. Terms are still copied with zeros,
because every operator has them.

**Cost.** A segment with a bad sector stays where it is, and `doctor` reports its failed upload until it is removed.
The change caused [two](../storage/unreadable-segment-crashes-shard-creation.md) [regressions](../storage/unreadable-manifest-prevents-start.md).

**Test.** `neither_move_nor_archive_segment_while_a_sector_is_unreadable` in crates/storage/tests/log_archive.rs
fails without the fix.
