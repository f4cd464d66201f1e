# A full disk is not pruned during a backfill

**Finder.** A model that tested the fixes of the storage.

**Symptom.** A pruning operator with an open gap and a full disk removed no segment, and every start failed.

**Cause.** [An earlier fix](full-disk-prunes-unsigned-periods.md) keeps the blocks of unsigned periods. Such an operator backfills no
checkpoints, so those periods look unsigned. No block precedes them above the gap, so pruning stops at height 1.

**Open.** No fix was built. The earlier fix stays, because its bug can leave a period unsigned for ever, while more disk space ends
this one.

**Test.** `prune_full_disk_during_a_backfill` in crates/node/src/disk_preparation.rs is an expected failure.
