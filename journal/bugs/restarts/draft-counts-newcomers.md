# `draft` cited newcomers as evidence that nothing was lost

**Finder.** A model that tested the operator's procedures.

**Symptom.** It listed two newcomers as operators that had signed nothing above the base, and the restart undid a transfer.

**Cause.** A report did not say whether its author was a member. The quorum for a final base counted newcomers too.

**Fix.** Reports have `is_nonmember`, and only members count.

**Cost.** None.

**Test.** `cite_no_newcomer_as_evidence_that_nothing_is_lost` in crates/vidalia/src/commands/restart.rs.
