# A withheld final commit can still divide the endorsers of a restart

Found by a model that reviewed the restart rules; the documents had named it as a limit.

## Symptom

One endorser applies a document, the others follow the commit of the final block that it abandons, and neither side has a
quorum. The runbook reunites them only if a quorum of the next committee has signed nothing.

## Cause

The commit and the document are both valid, and nothing that survives a lost disk records a vote for the final block.

## Fix

**Not fixed.** [Four earlier options](../reviews/seam-review-of-withheld-commits.md#options-for-the-abandoned-final-block) were
rejected. A fifth was built in the model as `RecordFinalVote`: an operator makes the final block its signed block before the
vote that commits it, and then endorses nothing. The search still finds a halt, outside the states with a committed final
block that conflicts. By reasoning, one operator records the block, another endorses, and neither may yield, because the
silent faulty member could complete either side.

Ending that needs a later document that can choose the final block, from signed reports: a view change over the files in the
secrets directory, with new formats. It was not built.

## Test

Expected failures: `check_that_withheld_final_commit_never_halts` in `crates/consensus/tests/model/restart.rs`, which is the
search without the exemption, and `resume_after_one_endorser_applies_and_the_others_follow_a_final_block` in
`crates/simulator/tests/serving/restarts/abandoned_switches.rs`.
`check_that_recording_final_votes_halts_without_an_epoch_conflict` keeps the attempt.

## Cost

None.
