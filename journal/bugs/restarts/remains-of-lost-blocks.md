# Data of lost blocks was still served after a restart

Found by a model that reviewed the restart rules; the documents had named it as a limit.

## Symptom

A running mirror kept serving a checkpoint of lost blocks, on real processes. In the simulator, an operator backfilled the
checkpoint of lost blocks that fork below the base, and one that had endorsed a later document ran on a snapshot of lost
blocks.

By reading, an operator or mirror that ran through a reset of block time kept a future checkpoint as its latest.

## Cause

Group signatures of lost blocks stay valid, and each of these paths checked only the signature.

## Fix

A mirror empties its caches after a gap in the checkpoints, which every loss leaves. The backfill compares a checkpoint of
the 150 periods before a restart with the log, if that has the blocks. An operator halts with `conflicting_chain` at a
snapshot that is above its signed block but lacks that block's restart. The checkpoint feed can return to an earlier period.

**No fix is possible for the rest.** A declared loss drops transfers of which no copy exists. Their acknowledgments and
proofs verify offline under the group key, which must stay the same, so no later event can change that result.

## Test

`restart_from_backups_with_a_declared_loss` on real processes; `backfill_no_checkpoint_of_lost_blocks_below_the_base` and
`halt_at_a_snapshot_of_lost_blocks_after_endorsing_a_later_document` in
`crates/simulator/tests/serving/restarts/loss_restarts.rs`. The unit test `return_to_an_earlier_period_after_a_reset` was
written with the fix. `invalidate_acknowledgment_of_a_transfer_that_is_declared_lost` is the expected failure.

## Cost

A mirror's caches are cold after every outage. Up to 150 binary searches of the log for each restart that a backfill passes.
