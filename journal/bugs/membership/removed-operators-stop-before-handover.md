# Removed operators switched without the next committee

Found by a model that tested the core on real processes.

## Symptom

All four members were replaced while a partition cut off the newcomers. The old members committed the final block, showed
"not a member" and were stopped. Their data was the only copy of the last blocks, and nothing was signed again.

## Cause

A report of readiness counts for as long as the ceremony runs, and the switch needs only the votes of the old committee. A
removed operator looked finished as soon as it had executed the final block.

## Fix

In a change of the members, a leader proposes the final block only while it has heard from a quorum of the next committee
within 2 s. The old committee keeps signing meanwhile. Votes and execution are unchanged.

A partition can still begin just before that block, and a faulty leader need not wait. A removed operator therefore shows
`handover_pending` until a quorum of the next committee has reported its last height, and the joining procedure keeps it
running until then.

A model that attacked this fix found that the members deposed the waiting leader every 3 s. Its deadline for the final block now
starts when the wait ends; `keep_the_leader_while_the_switch_is_deferred` shows that.

A deferred switch could [wait for ever](lost-newcomers-block-governance.md).

## Test

Both tests of `crates/simulator/tests/serving/handover.rs`. The original script expects the switch during the partition, so a
copy that also accepts a deferred switch was run.

## Cost

A change of the members stays pending while over a third of the next committee is unreachable. A removed operator that has
forgotten the reports in a restart shows `handover_pending` until it reaches a quorum again.
