# An expired lock led to advice without its button

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** After **Sign and lock** had expired, the deal said "Send the signed file back", without a Save
  button.
- **Cause:** The banner looked at the signature, and the buttons at the lock.
- **Fix:** Both use `isLockMissing`.
- **Test:** "lock again after an expired lock" in `packages/web/test/live/deals.ts`.
- **Cost:** None.
