# An altered block below a gap halted its operator

**Finder.** The cost of [an earlier fix](altered-block-halts-operator.md).

**Symptom.** A block that differed under a valid checksum, and was the last before a gap, gave `conflicting_chain`.

**Cause.** Only a stored child could show that the operator had committed the right block.

**Fix.** The stored execution record shows that too. An abandoned chain has no record with that hash.
An altered block at the end of the log is replayed, and already starts a rebuild when the peers' next block contradicts it.

**Cost.** The halt remains if the execution record is lost too, because the log then looks like that of a fork.

**Test.** `report_altered_block_without_a_certificate_below_a_gap` in crates/sync/tests/sync/repair/forks.rs.
