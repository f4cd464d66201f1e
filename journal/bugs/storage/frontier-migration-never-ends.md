# History that release 0.1.0 had backfilled never got its frontiers

**Finder.** A model that tested storage.

**Symptom.** After the upgrade, such an operator gave 503 for old title and request proofs. In one run it
rewrote one segment without end.

**Cause.** Reads preferred the old backfilled segment, by its name, to the segment with the migrated copies.

**Fix.** Backfilled segments without blocks take precedence for execution records. The migration stops if a
read does not return what it has written.

**Cost.** None.

**Test.** `add_frontiers_to_backfilled_history_of_log_format_1` in crates/sync/tests/sync/repair/history.rs
fails without the fix.
