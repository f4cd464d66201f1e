# Tables cut off account ids

Found by a model that used the page in Chromium.

- **Symptom:** Three accounts all read "ACC-4", even at 1,280 px.
- **Cause:** No cell wrapped, so the last columns were outside the scrolling area.
- **Fix:** Cells other than ids wrap, and a narrow table lists the cells of each row with labels.
- **Test:** "show every column of a table without scrolling sideways" in
  `packages/web/test/layout.test.ts`.
