# The health of the operators had no time

Found by a model that used the page in Chromium.

- **Symptom:** "4 of 4 signing" stayed 80 s into an outage.
- **Cause:** The check runs only on request, and its result read as current.
- **Fix:** The summary states its time.
- **Test:** "date the health of the operators" in `packages/web/test/statements.test.ts`.
