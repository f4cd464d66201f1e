# Pruning ignored a shorter snapshot interval

**Finder.** A model that read the code. A test confirmed it.

**Symptom.** After `snapshot_interval_periods` fell from 1,000 to 3, an operator with `prune_history` still had all 2,336 blocks.
The manual says about three intervals. Under load, the limit of 64 MiB for a segment hides this.

**Cause.** The number of blocks in a segment came from the genesis parameters, and only whole segments are pruned or archived.

**Fix.** It follows the parameters of the executed state.

**Test.** `prune_history_after_the_snapshot_interval_is_shortened` in crates/simulator/tests/keys.rs fails without the fix.
