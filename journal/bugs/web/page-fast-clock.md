# A fast clock made a live portfolio look old

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** With the clock 45 s ahead, a fetched portfolio read "No longer current".
- **Cause:** The age of a checkpoint proof came from the device's clock.
- **Fix:** The age of every live proof counts from its request, as that of a block proof did.
- **Test:** "fetch a current portfolio with a fast clock" in `packages/web/test/live/collateral.ts`.
- **Cost:** The age includes the wait for the checkpoint.
