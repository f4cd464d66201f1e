# `collateral` exited with 1 for valid pledges on a slow link

**Finder.** A model that tested the clients.

**Symptom.** A download that outlasted its period had the exit status of bad collateral.

**Cause.** Every refusal of a read counted as a rejection.

**Fix.** `period_expired` gives status 3 in every command.

**Test.** `report_missing_history_as_unavailable` in crates/cli/src/failure.rs.
