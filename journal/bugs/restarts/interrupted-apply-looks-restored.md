# An interrupted `restart apply` looks like a restore

**Finder.** A model that attacked the detection of restores.

**Symptom.** The write of `origin.public` failed at three of four operators. The retry succeeded, and all three stayed at `secrets_copied`.

**Cause.** The command removes the origin, replaces the guard and records the origin; a retry skips all three. Without an origin, a guard
that is much newer than its block counts as restored, a rule that closed a fork.

**Fix.** The command writes `last-write.public` just before the rename, which explains the new file by the present [rule](../../measurements/restore-life-cycle-table.md).

**Test.** `accept_restart_block_whose_origin_was_not_written` and `keep_verdict_after_a_kill_or_power_loss_between_any_two_writes`.
