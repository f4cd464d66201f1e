# The packages reported a pruned request as not found

**Finder.** A model that searched the packages for the mistake of `request --output` under pruning.

**Symptom.** With mock operators, `fetchAcknowledgment` raised `RefusedError(not_found)` for a request that
two of four had pruned, although the other two proved it, and also when all had pruned.

**Cause.** `not_found` was final at `f + 1`, and an unknown outcome was reported with that code.

**Fix.** On routes that need history, `not_found`, `period_expired` and `disabled` count together and need
`n - f` operators. `fetchAcknowledgment` raises `UnavailableError` if the outcome is unknown.

**Cost.** Such a refusal takes `n - f` calls. Callers that caught `not_found` must use `findRequest`.

**Test.** `test_fetch_acknowledgment_past_pruned_operators` and `test_report_pruned_request_as_unavailable` in
packages/python/tests/test_outcomes.py, and their twins in packages/javascript/test/outcomes.test.ts.
