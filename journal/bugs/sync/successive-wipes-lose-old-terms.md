# Disks that were replaced in turn lost the old terms everywhere

**Finder.** A model that tested the operator's procedures.

**Symptom.** Each of four operators lost its disk once the previous one signed again. Afterwards nobody could prove old receipts.

**Cause.** A rebuilding operator voted and signed while it still fetched old terms, so a quorum could consist of operators without them. Only the health check said so.

**Fix.** `terms_incomplete` removes the capabilities to vote and to sign. The operator still loads the snapshot and follows the chain meanwhile, so it votes as soon as the last segment is stored. This reverses "Voting before the terms" in [state-sync.md](../../decisions/state-sync.md). A damaged segment at a running operator is still repaired without a pause.

**Cost.** The operator counts as faulty for the whole transfer. In the run of that section, this is 49.4 s instead of 3.7 s for 9.5 GB; it was not measured again. The models of `ChainGuard` have no terms, and a longer abstention is among their schedules.

**Test.** `abstain_after_a_wipe_while_old_terms_are_missing` in crates/simulator/tests/serving/rebuilds.rs. It replaces the test of the opposite rule.
