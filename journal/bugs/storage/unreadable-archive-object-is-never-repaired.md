# An unreadable archive object was never repaired

**Finder.** A model that tested storage.

**Symptom.** With one unreadable sector in one object, its blocks gave 503 for good, and `status` succeeded.
After a restart, index queries for new transfers gave 503 too.

**Cause.** Every failed read of an object with its full length counted as an outage, which creates no gap. The
index refused all lookups while a lower height was unindexed.

**Fix.** An object that fails twice, while the marker can be read after each failure, is corrupt and is
backfilled. A lookup answers from the indexed heights, and fails only if it may need lower ones.

**Cost.** A failed read takes four requests. An object whose reads only time out still counts as an outage.

**Test.** `repair_unreadable_object_from_peers` in crates/vidalia/tests/cluster/archive/faults.rs and
`answer_from_indexed_heights_while_lower_ones_are_unavailable` in crates/history/tests/history.rs fail without
the fix.
