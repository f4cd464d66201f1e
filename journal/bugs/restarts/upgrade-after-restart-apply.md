# An upgrade right after `restart apply` of the previous release halted

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md). It was a regression of that fix.

**Symptom.** After a rollback, a document and an immediate upgrade, all operators showed `secrets_copied`.

**Cause.** `apply` creates the guard file after its block's period, as a restore does.

**Fix.** That file counts as original if it holds a restart block that `last-write.public` precedes, and was created within 3 s after `restart.public`.

**Test.** `accept_restart_block_that_an_earlier_release_has_just_applied`.

**Undone.** A model that attacked the fix forked the registry with `rsync -r --delete`, which writes `restart.public` and the guard file in the order of the command.
It also showed that a repeated `restart apply` still halted. The exception is removed, so the test above is expected to fail, and
`detect_restore_of_a_restart_block_that_an_earlier_release_has_applied` passes. The cost is this halt, which `restart accept-secrets` ends.
