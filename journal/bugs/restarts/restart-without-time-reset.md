# A restart document was accepted although it could not reset block time

Found by a model that tested the operator's tools on real processes.

## Symptom

After a quorum had run 100 s ahead, all four `restart` commands succeeded, and the halt lasted for the whole offset.

## Cause

A jump of block time signs up to 150 skipped periods. After a jump of under 6 minutes, no unsigned period is left before the
block time, so the report had no reset. Nothing said so.

## Fix

**No document can end that halt:** each period up to the block time may have a root already, and a second one would let two
proofs contradict each other. `draft` now refuses a document that would change nothing, and says in how many seconds the
registry resumes. A document that is needed for another fault is drafted, and every command prints when signing resumes.

## Test

`refuse_to_draft_document_that_cannot_end_a_halt_by_future_periods` in
`crates/simulator/tests/serving/restarts/time_reset_restarts.rs`.

## Cost

None.
