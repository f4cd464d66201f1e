# One corruption caused two rebuilds

**Finder.** A model that read the code.

**Symptom.** A slow read of the replaced state made the operator rebuild its new state too.

**Cause.** The flag belonged to the process, not to the state.

**Fix.** The ledger holds the flag.

**Cost.** None.

**Test.** `rebuild_once_although_a_read_of_the_replaced_state_finds_corruption` in crates/simulator/tests/serving/rebuilds.rs.
