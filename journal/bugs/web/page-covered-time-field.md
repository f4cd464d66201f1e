# The next field covered the end of the time

Found by a model that used the page in Chromium.

- **Symptom:** The seconds and AM/PM were hidden, so a time that looked complete was refused.
- **Cause:** The input shared a row, and needed more than its column.
- **Fix:** It has its own row, and a smaller font on a narrow screen.
- **Test:** "show the whole time field" in `packages/web/test/layout.test.ts`.
