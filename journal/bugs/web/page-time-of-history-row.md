# The time of a history row gave the previous holder

Found by a model that used the page in Chromium.

- **Symptom:** Entering the time of a transfer showed its sender.
- **Cause:** Rows hid milliseconds, and the entered second meant its start.
- **Fix:** Rows, the verdict and the field have milliseconds, and the time is exact, as with `verify --at`.
- **Failed attempts:** Taking the end of the entered second hid the first of two changes in one second, which a model
  that tested the clients found. Doing so only for an input without milliseconds failed for a block at `.000`,
  which a browser drops.
- **Test:** "show the record after a change at the time of its row" in `packages/web/test/statements.test.ts`.
