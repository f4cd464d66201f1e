# A segment claimed execution records that it lacked

**Finder.** A model that tested the operator's tools.

**Symptom.** After a restore and a jump by a snapshot, a segment's name covered heights without an execution
record. They were no gap until a read found them. By reading, the frontier migration also ended if the archive
was unavailable at the start.

**Cause.** A jump of the committed height started a new segment only if the active one had a block. The
migration took an unavailable record for one that needs nothing.

**Fix.** A jump of the executed height starts a new segment too. The migration is repeated until the archive
answers.

**Cost.** None.

**Test.** `report_missing_execution_records_below_a_jump_before_any_read` in
crates/storage/tests/log_repair.rs and `add_frontiers_once_the_archive_is_available` in
crates/sync/tests/sync/repair/history.rs fail without the fix.
