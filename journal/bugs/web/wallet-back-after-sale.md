# Back after a sale showed a failure

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** The browser's Back after a successful sale or pledge showed a red "This did not work" with
  **Try again**.
- **Cause:** The history still had the form, which treated a receipt that is no longer free as an error.
- **Fix:** A submission replaces the form's history entry with the home screen. The form of such a receipt
  shows its state.
- **Test:** "return to the list of grain after a sale" in `packages/web/test/live/faults.ts`.
- **Cost:** None.
