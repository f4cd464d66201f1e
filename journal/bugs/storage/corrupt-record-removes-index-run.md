# One corrupt record removed an intact index file

**Finder.** A model that read the code. The test for it showed a second cause.

**Symptom.** If the execution record at the last height of an index file was corrupt, a start removed that
file, and lookups failed until its blocks were indexed again.

**Cause.** The comparison of a file with the log took an unreadable record for a different one. Damage from
height 1 on also looked like pruning, which removes the index of those heights.

**Fix.** Such a file is kept, and compared once the record is repaired. No file counts as pruned while the
log has damage.

**Cost.** The file is not merged until then.

**Test.** `keep_run_whose_last_execution_record_is_corrupt` in crates/history/tests/history.rs fails without
either part of the fix.
