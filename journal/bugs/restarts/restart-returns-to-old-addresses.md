# A restart with a loss returned to former addresses

**Finder.** A model that tested the operator's procedures.

**Symptom.** All operators moved after their backups. After a restart from those backups they dialed the old addresses, and halted at their next start.

**Cause.** The loss undid the `address` proposals, and the restored state overwrote `committee.public`.

**Fix.** `apply` of a document with a loss stores the addresses of `committee.public` in `addresses.public`. The transport dials them beside those of the state, until the state has them again or their operator has left.

**Cost.** One new file. A new field in `committee.public` would have kept operators from returning to release 0.3.0 during an upgrade. `status` still shows only the control connection of a peer.

**Test.** `reach_moved_operators_after_a_reboot_with_backups_from_before_the_moves` in crates/vidalia/tests/cluster/runbook/restart/two_faults.rs.
