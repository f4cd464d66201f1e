# Removed operators could stop before anyone could introduce their successors

**Finder.** A model that tested the core.

**Symptom.** One member of four was offline while the three others were replaced. A newcomer failed before the next committee's first checkpoint, and the removed operators
stopped, as `status` allowed. The absent member returned with an intact disk, so a quorum ran, but nothing was signed.

**Cause.** `handover_pending` ended once a quorum had the final block. An introduction needs a checkpoint of the new committee, which here needed the absent member.
Until then, only the removed operators could tell it the keys of its peers.

**Fix.** A member reports its height to a removed operator only once it has an introduction for its committee. No message has changed.

**Cost.** `handover_pending` lasts up to 4 s longer, and for as long as the next committee signs nothing.

**Test.** `rejoin_if_a_newcomer_fails_before_the_first_checkpoint_of_its_committee` timed out before the fix.
