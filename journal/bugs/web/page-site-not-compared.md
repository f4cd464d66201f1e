# The page ignored the entered site

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** With site 0's registry id, a number that two sites share, and site 1, the verdict was green.
- **Cause:** Only the search by number read the field.
- **Fix:** The verdict compares the site.
- **Test:** "compare the site and the holder of an authentic proof" in `packages/web/test/statements.test.ts`.
- **Cost:** None.
