# Operators followed a superseded restart document

Found by a model that reviewed the restart rules; the documents had named it as a limit.

## Symptom

In the simulator, one honest administrator and two faulty ones of seven applied a superseded document. Other honest operators
then committed its block, including an endorser of the later document.

## Cause

Catch-up followed any restart block that `f + 1` members reported.

## Fix

An operator that has endorsed a later document no longer follows by catch-up.

**Still open: an operator that was absent for both documents.** Following only once a later block has committed was tried,
and removed the failure. But `ignore_superseded_document_that_a_withheld_endorsement_completes` then stayed halted: there the
absent operator sees the same `f + 1` reports, of the valid document, and the quorum needs its vote. That change was undone,
because it halts the registry to save one operator a rebuild. The model finds no second root in either case, and applying the
document before the start, as the runbook says, avoids both.

## Test

`follow_no_document_after_endorsing_its_successor` in `crates/simulator/tests/serving/restarts/superseded_restarts.rs`.
`follow_no_superseded_document_after_an_absence` is the expected failure.

## Cost

None.
