# A collateral check of no receipts accepted a missing pledgee

**Finder.** A model that tested the clients.

**Symptom.** `check_collateral([], None)` succeeded, in JavaScript too.

**Cause.** The pledgee was validated only for each receipt.

**Fix.** It is validated first. An empty list with a valid pledgee still succeeds.

**Cost.** None.

**Test.** `test_refuse_invalid_pledgee_of_no_receipts` in packages/python/tests/test_bulk.py, and its twin in
packages/javascript/test/bulk.test.ts.
