# A full disk is not pruned during a backfill

**Finder.** A model that tested the fixes of the storage.

**Symptom.** A pruning operator with an open gap and a full disk removed no segment, and every start failed.

**Cause.** [An earlier fix](full-disk-prunes-unsigned-periods.md) keeps the blocks of unsigned periods. Such an operator backfills no
checkpoints, so those periods look unsigned. No block precedes them above the gap, so pruning stops at height 1.

**Fix.** Pruning then stops at the first height above the gap, because the operator signs no block below a gap.

**Cost.** The backfill ends, as after any pruning of the blocks below its gap. The backfilled blocks of the last hour stay until the
running operator has their checkpoints, so a disk that needs that space too must still be enlarged.

**Test.** `prune_full_disk_during_a_backfill` in crates/node/src/disk_preparation.rs fails without the fix.
