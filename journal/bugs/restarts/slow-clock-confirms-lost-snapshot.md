# A slow clock confirms a lost snapshot

**Finder.** A model that tested the [fix for lost snapshots](lost-snapshot-sets-own-holder-threshold.md) on real processes.

**Symptom.** A newcomer whose clock was 15 s behind reported the root of a lost snapshot. After a restart with the right clock, it halted with `conflicting_chain`. It did so before that fix too.

**Cause.** `may_store_committee` judges by the local clock alone whether a block is current, and the confirmation is permanent.

**Fix.** Open; none was tried.

**Test.** `confirm_no_lost_snapshot_by_a_slow_clock` in crates/simulator/tests/serving/restarts/lost_snapshots.rs is expected to fail.
