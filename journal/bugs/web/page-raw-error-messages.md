# Two errors did not name their cause

Found by a model that used the page in Chromium.

- **Symptom:** A damaged batch gave "Cannot read properties of null", and a future time a range in
  Unix milliseconds.
- **Cause:** The page read ids from the file before the verifier checked its form, and printed the
  verifier's times unchanged.
- **Fix:** The verifier reports the damage, the form refuses a future time, and the range is shown
  as dates.
- **Test:** "name the cause of a damaged batch and of a time without a record" in
  `packages/web/test/statements.test.ts`.
