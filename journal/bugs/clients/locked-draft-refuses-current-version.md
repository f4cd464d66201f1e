# The gateway refused a locked draft at the receipt's current version

**Finder.** A model that tested the clients.

**Symptom.** A transfer with `locking_accounts` and the `version` that the caller had just read got `version_conflict`.

**Cause.** The caller's version replaced the one to which the draft had added the two of the lock.

**Fix.** A version that lacks exactly those two is completed. One that includes them works as before.

**Cost.** None. A stale version is lower than both, so it still fails.

**Test.** `draft_a_locked_sale_only_at_the_checked_version`.
