# A recent file stayed green after its pledge had moved

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** A file of the last 30 s read "Pledged to you", although the page had just fetched the new
  pledgee.
- **Cause:** `current-standing.ts` compared only the warehouses.
- **Fix:** It compares the version of each receipt, and reads the pledgee's current locks, for files of single
  receipts and titles too.
- **Test:** "report a change after a recent proof file" in `packages/web/test/live/collateral.ts`.
- **Cost:** One block proof for each 256 receipts of a current file.
- **Limit:** The file's own verdict is shown until the registry answers.
