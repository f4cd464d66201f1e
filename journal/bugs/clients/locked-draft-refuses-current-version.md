# The gateway refused a locked draft at the receipt's current version

**Finder.** A model that tested the clients.

**Symptom.** A transfer with `locking_accounts` and the `version` that the caller had just read got `version_conflict`.

**Cause.** The caller's version replaced the one to which the draft had added the two of the lock.

**Fix.** The draft always adds those two to the caller's version.

**Cost.** A program that added 2 itself must stop. It gets `version_conflict`, unless the receipt has taken exactly two versions since its read.

**Failed attempt.** The first fix accepted a version with or without the two. A model that tested the fixed clients showed that this is ambiguous: after a sale and a return, a stale version plus 2 is the current one, and the draft sold the later holding.
The test required both forms, and now requires that only the current version of six passes.

**Test.** `draft_a_locked_sale_only_at_the_checked_version`.
