# The page compared numbers more strictly than an import

Found by a model that used the page in Chromium.

- **Symptom:** `A-0022` did not match the same number with an en dash.
- **Cause:** `normalizeNumber` had only a part of the rules of `build_number_key`.
- **Fix:** It also ignores the kind of dash, invisible characters, a text formula and a zero
  fraction.
- **Test:** "compare receipt numbers as an import does" in `packages/web/test/statements.test.ts`.
