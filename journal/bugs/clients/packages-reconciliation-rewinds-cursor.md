# A stale portfolio moved the cursor of a package's tracker back

**Finder.** A model that tested the clients.

**Symptom.** With a slow clock and a lying operator, `reconcile_account` restarted at an old portfolio, and the
next poll repeated a transfer.

**Cause.** Nothing compared the height of the portfolio with the cursor.

**Fix.** An account proof from before the cursor counts as pending, so another operator is asked.

**Cost.** None.

**Test.** `test_refuse_portfolio_from_before_cursor` in packages/python/tests/test_tracker.py, and its twin in
packages/javascript/test/tracker.test.ts.
