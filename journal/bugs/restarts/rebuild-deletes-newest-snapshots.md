# A rebuild deleted the only snapshots with acknowledged transfers

**Finder.** A model that tested the operator's procedures.

**Symptom.** Three of four pruning operators restored backups. The fourth had one flipped bit in its newest terms. In step 1 of the restart it installed the older snapshot of the others and deleted its own two. Its report then named a block that nobody could reach.

**Cause.** A finished assembly removed every other snapshot, and every discarded one. `inspect` took the last block of the log without checking that a state leads to it.

**Fix.** An installed or written snapshot removes only older files. The transfer has already repaired the terms, so the newest snapshot loads again. `inspect` and `endorse` load the snapshot and read each later block, and refuse if either fails.

**Cost.** A newer snapshot that never loads again keeps its disk space until the chain passes its height. `inspect` and `endorse` each take as long as loading the state.

**Test.** `keep_newer_snapshots_when_fetching_older_snapshot` in crates/sync/tests/sync/newer_terms.rs; `keep_newest_snapshots_of_an_operator_whose_terms_older_backups_repair` and `refuse_report_of_a_log_that_starts_above_the_snapshot` in crates/simulator/tests/serving/restarts/only_copies.rs; and crates/vidalia/tests/cluster/runbook/restart/two_faults.rs, which reads its commands from the manual.

**Rejected.** A minimum height for the fetched snapshot: the operator would wait for ever, because only the older manifest leads to the terms that it lacks.
