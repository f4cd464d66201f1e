# The packages called a committed write refused after stalled uploads

**Finder.** A model that tested the clients.

**Symptom.** The first copy of a request committed and its response was lost. The retries stalled for 10 s,
and both packages raised `RefusedError(malformed_request)`.

**Cause.** An error of the whole HTTP call counted as a statement about its request, and was final at `f + 1`.

**Fix.** Such an error is a failed call, so the outcome at the timeout is unknown. Only the status of one
request in a successful response can refuse it, from `n - f` operators. The client checks the size itself.

**Cost.** A refusal takes `n - f` calls instead of `f + 1`. A proxy that refuses every body costs the whole timeout.

**Test.** `test_report_unknown_outcome_after_errors_of_whole_calls` in packages/python/tests/test_outcomes.py,
and its twin in packages/javascript/test/outcomes.test.ts. Older tests expected a refusal from an error
of the call; their operators now state it for the request.
