# An operator served blocks that a restart had declared lost

**Finder.** A model that tested the operator's tools. Another, reading the code, found the related cases.

**Symptom.** After a declared loss, an operator that was restored with its archive manifests reported
health, called a lost transfer committed, and answered `null` for an acknowledged one. In one run it
replayed lost blocks on a snapshot of the new chain.

**Cause.** Nothing required stored blocks to join by hash. Both checks for abandoned blocks skipped archived
heights, and the one in the backfill compared restart ids. The replay ignored parent hashes. The index took
each archived height for verified. A halted operator kept answering from its log. At a diverged height, a
wrong stored block hid the verified one that the backfill had fetched.

**Fix.** The replay checks each parent hash. The backfill compares the log with the snapshot's block, with
each exclusion and with both ends of each page, and repeats a comparison until the archive answers. The index
compares runs of archived heights in the background, newest first. `conflicting_chain` removes the new
capability `ReadHistory`. Backfilled blocks take precedence at diverged heights.

**Cost.** A start reads one archived block for each exclusion and one record for each index file. While the
archive is unavailable, the lowest block of a gap above it is not stored, and such comparisons keep `status`
failing. Until a comparison has run, blocks below a gap are still served.

**Tests.** crates/sync/tests/sync/repair/forks.rs, crates/vidalia/tests/cluster/abandoned_log.rs and
`rebuild_index_of_another_chain_whose_heights_are_archived` in crates/history/tests/history.rs. Each fails
without the fix.
