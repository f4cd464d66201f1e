# Overlapping calls for one tracker repeated changes

**Finder.** A model that tested the clients.

**Symptom.** With a poll and a reconciliation in two tasks, about 45% of the changes were returned twice, with
false mismatches.

**Cause.** Each call read the cursor, fetched pages and overwrote the tracker without a lock.

**Fix.** Each tracker has a lock. A poll holds it while it reads pages, and a reconciliation from before it
selects its checkpoint.

**Cost.** A poll waits for a running reconciliation.

**Test.** `test_return_change_once_from_overlapping_polls` in packages/python/tests/test_tracker.py, and its twin
in packages/javascript/test/tracker.test.ts.
