# An earlier restart document halted the members during a later change

**Finder.** A model that tested the core on real processes.

**Symptom.** Long after a restart document, a switch waited for stopped newcomers. Members whose processes restarted stayed at `restart_unconfirmed`.

**Cause.** The [wait for the next committee](restart-beside-next-committee.md) held for the rest of the epoch, and its reports are only in memory.

**Fix.** It ends with the first block after the restart block, as it already did for `successor.public`. A quorum has voted for that block
only after the wait.

**Still open.** A document that is applied while the next committee is lost never takes effect. The members receive the same from a committee that
has taken over behind a partition, so no rule can resume in one case without a fork in the other.

**Test.** `sign_beside_newcomers_that_are_lost_after_a_restart_document`. `resume_by_a_restart_document_while_the_next_committee_is_lost` is expected to fail.
