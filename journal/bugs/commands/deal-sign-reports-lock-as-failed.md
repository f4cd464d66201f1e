# A repeated `deal sign` said NOT LOCKED for a locked account

**Finder.** A model that tested the clients.

**Symptom.** The lock of a killed run committed between the review and the lock of the next run, which exited with 1.

**Cause.** Every rejection counted as a failure, also `pledged` at the account's own leg, which says that it has locked.

**Fix.** That outcome is a success, "locked by an earlier request".

**Cost.** None.

**Test.** `accept_lock_that_an_earlier_run_commits_first`.
