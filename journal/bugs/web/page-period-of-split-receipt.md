# A live proof replaced the old proof of a split receipt

Found by a model that used the page in Chromium.

- **Symptom:** The result for an old file or a named period had another period.
- **Cause:** The title that lists the parts was fetched at the current period, and became the
  result.
- **Fix:** It is fetched at the period of the proof.
- **Test:** "keep the period of an old proof of a split receipt" in
  `packages/web/test/statements.test.ts`.
- **Cost:** The parts are not listed once the operators no longer keep that period.
