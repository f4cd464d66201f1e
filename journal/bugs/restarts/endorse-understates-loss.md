# `endorse` called a certain loss possible

**Finder.** A model that read the code.

**Symptom.** It printed `POSSIBLE LOSS` at a rebooted operator whose `signed-block.public` was above the base.

**Cause.** It described the document without opening the operator.

**Fix.** It compares the own signed height with the base.

**Cost.** Without `--accept-loss`, too, the operator must be stopped.

**Test.** `reach_moved_operators_after_a_reboot_with_backups_from_before_the_moves` in crates/vidalia/tests/cluster/runbook/restart/two_faults.rs.
