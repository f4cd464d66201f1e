# Resubmitting expired requests took one timeout for each

**Finder.** A model that tested the clients.

**Symptom.** With two pruning operators and a stopped one, `submitRequests` of five expired requests took 100 s.

**Cause.** Each `invalid_expiry` had its own lookup with two timeouts, one after another.

**Fix.** The lookups of a page run together under one deadline: first all acknowledgments, then the history.

**Cost.** `findRequest` waits for an acknowledgment for three quarters of the timeout instead of all of it.

**Test.** `test_look_up_expired_requests_of_page_within_one_timeout` in packages/python/tests/test_outcomes.py,
and its twin in packages/javascript/test/outcomes.test.ts. Only the latter was run without the fix.

**Open.** A model that tested the fix found that each 400 requests still take their own timeout. No fix was built: one deadline for all would
leave a long list unknown although the operators answer. `test_look_up_expired_requests_of_all_pages_within_one_timeout` is expected to fail.

**Later fix.** Once no lookup of a chunk has had an answer, the call looks up no further chunk, and that test passes.
