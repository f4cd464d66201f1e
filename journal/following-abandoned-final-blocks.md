# An absent operator followed an abandoned final block

Found by a model that changed the wait after a joint start.

## Symptom

A restart document abandoned a final block. A newcomer or an absent member that started beside its holder, without the
document, committed that block and entered the wrong epoch.

## Cause

One valid commit certificate sufficed, and it stays valid after the restart.

## Fix

Requiring `f + 1` holders halts in the model (`DeferFinalBlock`), because one honest holder must suffice. An operator now
needs no second holder, but a quorum of the current or the next committee that has reported progress since its start, and
no later restart. The next epoch needs such a quorum anyway. Endorsers are stopped until they have applied the document, so
they are never part of it.

A model that attacked this rule halted the registry: a member that had missed two switches found a quorum of neither committee.
One peer's report of an epoch after the next therefore suffices too.

**Still open: a faulty holder can send that report.** The operator's inputs then equal those of a member whose other peers have all
left, which must follow its one honest peer. The rule also needs the ceremony in the executed state.
`follow_no_abandoned_final_block_whose_holder_reports_a_later_epoch` is the expected failure.
Requiring a group signature of that later epoch was not built. By reasoning, it only narrows the case: the holder can send a real one once the
restarted chain has switched twice.

An operator that had heard that quorum before the document existed still follows, as one that received the commit then would.
The checks of [abandoned blocks](../docs/protocol/sync.md#abandoned-blocks) halt it. Four tests need such a holder, and now deliver delayed reports to it.

## Test

`start_newcomer_without_the_document_beside_the_holder_of_an_abandoned_block` and `follow_no_abandoned_final_block_after_an_absence`
in `crates/simulator/tests/serving/restarts/abandoned_switches.rs`.

## Model check

[The search with two committees](restart-beside-next-committee.md#model-check) restates the quorum rule of `may_follow_final_block`, with delayed reports. An operator that
starts after a block has followed the restart block never follows the abandoned final block. Without the rule, it does. An earlier start has no such guarantee.

**The search assumes that nobody reports an epoch after the next.** A false report equals that mutation, which is the open case above. Also not covered: an
executed state without the ceremony, and the liveness of a member that has missed two switches.

## Cost

An operator that starts during a switch passes it only once a quorum runs.
