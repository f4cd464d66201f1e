# Restored operators refused the only current snapshot

**Finder.** A model that tested the operator's procedures.

**Symptom.** Three of four pruning operators restored backups soon after a resharing. They never fetched the snapshot of the fourth, which preceded that resharing, and so could not endorse. The same held after a restart.

**Cause.** Such a snapshot needs a quorum of holders and of members without a log. A member with a log that ends below the snapshot was neither.

**Fix.** A member makes no claim if its log ends before both that height and the consensus epoch that its secrets directory records. It has then lost whatever it knew about the snapshot, as a wiped member has. The messages keep their format.

**Cost.** A restored member now counts like a wiped one, so a faulty member can confirm a lost snapshot if a quorum consists of faulty, wiped and restored members, and of absent ones that applied a document without its base. At most `f` are absent, so that takes over `f` of the others.
A second reader found that no faulty member was needed: a quorum without any claim accepted whatever snapshot was offered, as wiped members did in release 0.3.0. `is_only_copy` now also requires one holder.
The fix does not depend on that case, because the operator with the only current data is a holder.

**Test.** The two tests `accept_only_snapshot_from_before_a_…_with_older_backups` in crates/simulator/tests/serving/restarts/only_copies.rs, and `accept_only_copy_only_if_a_member_claims_it`.

**Rejected.** Letting the client count every log that ends below the snapshot. An endorser that has not yet applied a document with a loss has such a log, and would help to confirm a lost snapshot.
