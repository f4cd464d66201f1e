# A collapsed condition applied unseen

Found by a model that used the page in Chromium.

- **Symptom:** A past time from an earlier check applied to the next id.
- **Cause:** Closing "More conditions" hid fields that kept their values.
- **Fix:** The summary lists the conditions that apply.
- **Test:** "name the active conditions while they are collapsed" in
  `packages/web/test/layout.test.ts`.
