# A restart lost the progress of an index merge

**Finder.** history-index.md records it, from reading.

**Symptom.** An operator that restarted more often than its largest merge takes, up to a day, never finished it, so
its lookups read ever more runs.

**Cause.** A start removed the unfinished run.

**Fix.** After each step, a merge syncs its output and stores the position in each source and its unwritten bytes. A
start continues if all sources are unchanged.

**Cost.** Four syncs for each step of 16 MiB.

**Test.** `finish_merge_although_a_power_loss_follows_each_step` in crates/history/tests/history.rs fails without
the fix.
