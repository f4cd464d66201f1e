# One stale mirror failed every proof after an old acknowledgment

**Finder.** A model that tested the clients.

**Symptom.** With an acknowledgment over 30 s old as `after`, a mirror that replayed an old proof caused `stale_checkpoint`
in both packages, without failover.

**Cause.** The age was checked after the exchange had accepted the answer.

**Fix.** A stale answer counts as pending, so the next server is asked.

**Cost.** If all answers are stale, the error is `UnavailableError` after the timeout.

**Test.** `test_skip_stale_proof_after_old_acknowledgment` in packages/python/tests/test_outcomes.py, and
the same in packages/javascript/test/outcomes.test.ts.
