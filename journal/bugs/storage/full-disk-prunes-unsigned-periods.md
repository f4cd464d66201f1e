# A start on a full disk pruned unsigned periods

**Finder.** archive.md records it, from reading.

**Symptom.** The blocks of a period without a checkpoint were removed. If a quorum did that, the period was never
signed.

**Cause.** That pruning precedes the opening of the log, and knew only the height of the older snapshot.

**Fix.** It reads the log without writing, and stops at the oldest unsigned period of the hour before that snapshot.
A running operator also keeps such a period for an hour.

**Cost.** If that frees too little, the operator does not start until it gets more space. Periods that a restart
document has excluded count as unsigned here.

**Test.** `keep_blocks_of_an_unsigned_period_when_pruning_a_full_disk` in crates/node/src/disk_preparation.rs fails
without the fix.
