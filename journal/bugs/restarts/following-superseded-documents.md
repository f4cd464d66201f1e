# Operators followed a superseded restart document

Found by a model that reviewed the restart rules; the documents had named it as a limit.

## Symptom

In the simulator, one honest administrator and two faulty ones of seven applied a superseded document. Other honest operators
then committed its block, including an endorser of the later document.

## Cause

Catch-up followed any restart block that `f + 1` members reported.

## Fix

An operator that has endorsed a later document no longer follows by catch-up.

For an operator that was absent for both documents, following only once a later block has committed was tried first. But
`ignore_superseded_document_that_a_withheld_endorsement_completes` then stayed halted, because the quorum needs that operator's vote.

It now also needs a quorum that reports a view of the restart. An absent operator enters that view without committing anything,
so several of them count each other. An endorser of a later document reports that document's view instead. Every quorum has an
honest endorser of a complete later document, and without such a quorum the restart could commit nothing anyway.

## Test

`follow_no_document_after_endorsing_its_successor` in `crates/simulator/tests/serving/restarts/superseded_restarts.rs`.
That file also has `follow_no_superseded_document_after_an_absence` and `follow_document_together_while_the_faulty_endorsers_are_silent`.

## Model check

`crates/consensus/tests/model/restart/following.rs` restates `may_follow_restart`. In each state of the restart searches, no operator may follow a
restart block that a complete later document abandons. Three mutations each give a counterexample: ignoring the own endorsement, no quorum
of views, and an endorser that reports the view of the document that it has applied.

Not covered: reports from before the later endorsement, since the model's are current; the need for the older rule of `f + 1` followers, which has
no mutation; and that catch-up ever succeeds, since the model resumes by applying the document at each operator.

## Cost

An absent operator follows a restart only once a quorum runs.
