# A checkpoint or block that was not fetched yet got 404

**Finder.** An untraced lead of a model that tested the operators; a model that fixed the storage reproduced it.

**Symptom.** A wiped operator answered `not_signed` for a signed period and `not_found` for block 1, during its rebuild and its
backfill.

**Cause.** Both routes reported every miss of the local log as absent, and an operator without any checkpoint took each period for
a future one.

**Fix.** A miss gets `not_ready` while the history is incomplete or damaged, as history queries already did. So does a period
after the newest one while the operator is catching up. The cost is that a period that was never signed also
gets 503 during that time.

**Test.** `report_no_signed_data_as_absent_during_rebuild_and_backfill` in crates/vidalia/tests/cluster/rebuild.rs runs four
processes, and fails without the fix.
