# After Back, the form asked for a hidden field

Found by a model that used the page in Chromium.

- **Symptom:** The subject was a portfolio, and the fields were those of a receipt.
- **Cause:** The browser restored the selection after the script had chosen the fields.
- **Fix:** The form turns that restoration off.
- **Test:** "show the fields of the selected subject after Back" in
  `packages/web/test/layout.test.ts`.
- **Cost:** A reloaded page starts with an empty form, except for the user's account.
