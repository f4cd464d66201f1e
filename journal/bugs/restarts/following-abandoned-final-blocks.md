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
One peer's report of an epoch after the next then sufficed too, but a faulty holder could send it. Reading showed two more ways past the rule:
honest reports counted once the restarted chain had switched, and a state without the ceremony needed no report.

A report of a later epoch now counts only at the final block's height. Without a quorum, the operator requests the block's first descendants, and needs
the next committee's certificate for one. A restart needs a quorum of that committee too, so both cannot exist. A group signature of a later epoch
was rejected, because the restarted chain supplies real ones.

The first version refused a final block whose parent's state has no ceremony, and failed `rebuild_after_certified_final_block_without_a_switch`.
Execution refuses such a block, so it is accepted again.

**Limits.** Reports name no hash. By reading, a quorum that rests at the restarted chain's final block confirms an abandoned one of the same height; that was not run.
Lost blocks within an epoch are still followed, and `follow_no_lost_block_after_an_absence` is expected to fail. No fix for that was tried.

An operator that had heard that quorum before the document existed still follows, as one that received the commit then would.
The checks of [abandoned blocks](../../../docs/protocol/sync.md#abandoned-blocks) halt it. Four tests need such a holder, and now deliver delayed reports to it.

## Test

`start_newcomer_without_the_document_beside_the_holder_of_an_abandoned_block` and `follow_no_abandoned_final_block_after_an_absence`
in `crates/simulator/tests/serving/restarts/abandoned_switches.rs`. `follow_no_abandoned_final_block_whose_holder_reports_a_later_epoch` and
`follow_no_abandoned_final_block_after_the_restarted_chain_has_switched` fail without the certified descendant.

## Model check

[The search with two committees](restart-beside-next-committee.md#model-check) restates the quorum rule of `may_follow_final_block`, with delayed reports. An operator that
starts after a block has followed the restart block never follows the abandoned final block. Without the rule, it does. An earlier start has no such guarantee.

It includes the certified descendant, and refutes `f + 1` votes in its place. Not covered: a switch of the restarted chain, an
executed state without the ceremony, and the liveness of a member that has missed two switches.

## Cost

An operator that starts during a switch passes it only once a quorum runs.
Catch-up needs up to three more round trips and one more signature check for each missed switch.
