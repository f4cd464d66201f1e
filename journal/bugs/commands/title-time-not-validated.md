# The packages did not validate the time of a title

**Finder.** A model that tested the clients.

**Symptom.** `verifyTitleProof` took `null` or `false` as the time 0, and returned the first record of a generated receipt.

**Cause.** The argument was only compared with timestamps.

**Fix.** It must be an unsigned integer.

**Cost.** None.

**Test.** `test_refuse_time_of_title_that_is_no_integer` in packages/python/tests/test_vectors.py, and its twin in
packages/javascript/test/history-vectors.test.ts.
