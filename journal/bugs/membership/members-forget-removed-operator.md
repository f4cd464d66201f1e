# A member without a record of a removed operator refuses it

**Finder.** A model that tested the operator's tools on real processes.

**Symptom.** An operator that was removed while offline never learned of it, or never finished its handover.

**Cause.** Only `committee.public` has the identities of former operators, and that of release 0.1.0 has none.

**Fix.** From protocol version 4 the state has the last 128 members that have left, so every member knows them, later ones too.
They are a leaf of their own: in the first leaf they would add up to 60 KB to each client's proof of the committee. Taking the identities that
`f + 1` members report would have needed a further exchange, and fails once those members are replaced. An operator that left before version 4 is still only in the file.

**Test.** `accept_removed_operator_after_a_loss_of_the_committee_file`.
