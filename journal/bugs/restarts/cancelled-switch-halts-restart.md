# A restart waited for the newcomers of a cancelled switch

**Finder.** A model that tested the [cancellation of a switch](../membership/lost-newcomers-block-governance.md).

**Symptom.** Lost newcomers had been replaced, but after a restart document all members stayed at `restart_unconfirmed`.

**Cause.** The cancellation left their committee in `successor.public`.

**Fix.** A [later attempt](../membership/replayed-switch-overwrites-successor.md) clears the members of the record, except at a restart block, which may abandon a final block
of the same height. Without a cancellation the restart still waits, which is a known issue.

**Test.** `resume_by_a_restart_document_without_newcomers_of_a_cancelled_switch`.
