# A borrower's portfolio showed no collateral

Found by a model that used the page in Chromium.

- **Symptom:** With 5 of 17 receipts pledged, the page read "Receipts that are collateral: None".
- **Cause:** The figure counted only pledges to the account, and its label did not say so.
- **Fix:** Pledges to the account and to others are two labelled figures.
- **Test:** "total the pledges to an account and those to others" in
  `packages/web/test/statements.test.ts`.
