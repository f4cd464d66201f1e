# The wait for a shared call did not count toward the timeout

**Finder.** A model that read the code.

**Symptom.** Of 200 concurrent submissions to a silent operator, those after the first 16 took twice the timeout.

**Cause.** The timeout of a page began when a worker of the `Batcher` took it.

**Fix.** Each item has a deadline from its arrival. A page runs until that of its last item.

**Cost.** A call may end up to 250 ms after its timeout. A backlog of more than one timeout now fails.

**Test.** `test_count_wait_for_shared_call_toward_timeout` in packages/python/tests/test_bulk.py, and its twin in
packages/javascript/test/bulk.test.ts.
