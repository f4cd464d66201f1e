# A proof of a signed period got `not_signed`

**Finder.** A model that tested recorded client histories.

**Symptom.** A rebuilt operator that prunes answered each proof and listing of a period before its rebuild with a signed
404.

**Cause.** Only `GET /v1/checkpoints/{period}` asked why a checkpoint is missing.

**Fix.** `select_period`, through which every route gets its period, calls the same `read_checkpoint`. So does a
portfolio for its counted period. A mirror relays the operator's error.

**Cost.** One lookup in memory for a named period that is not the newest.

**Test.** `call_no_period_unsigned_that_was_signed_before_a_rebuild`.
