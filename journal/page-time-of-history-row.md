# The time of a history row gave the previous holder

Found by a model that used the page in Chromium.

- **Symptom:** Entering the time of a transfer showed its sender.
- **Cause:** Rows hid milliseconds, and the entered second meant its start.
- **Fix:** It means the end of that second, as the label says. Rows and the verdict show
  milliseconds.
- **Test:** "show the record after a change at the time of its row" in
  `packages/web/test/statements.test.ts`.
- **Second find:** A model that tested the clients could not select the first of two changes in one second. The field
  now also takes milliseconds, which the same test checks. A browser drops `.000`, which therefore means the whole second.
