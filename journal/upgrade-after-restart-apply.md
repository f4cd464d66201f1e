# An upgrade right after `restart apply` of the previous release halted

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md). It was a regression of that fix.

**Symptom.** After a rollback, a document and an immediate upgrade, all operators showed `secrets_copied`.

**Cause.** `apply` creates the guard file after its block's period, as a restore does.

**Fix.** That file counts as original if it holds a restart block that `last-write.public` precedes, and was created within 3 s after `restart.public`.

**Test.** `accept_restart_block_that_an_earlier_release_has_just_applied`.
