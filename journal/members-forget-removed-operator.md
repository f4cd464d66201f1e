# A member without a record of a removed operator refuses it (open)

**Finder.** A model that tested the operator's tools on real processes.

**Symptom.** An operator that was removed while offline never learned of it, or never finished its handover.

**Cause.** Only `committee.public` has the identities of former operators, and that of release 0.1.0 has none.

**Not fixed.** No fix was built. The ledger could keep those identities, which changes the state, or a member could take those that `f + 1` members report.

**Test.** `accept_removed_operator_after_a_loss_of_the_committee_file` is expected to fail.
