# The page showed a locked pledge as green

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** A pledge that its pledgee had locked for a deal read "Pledged to you" and counted as
  collateral, although `enforce` and `release` were rejected.
- **Cause:** A pledgee's lock changes no receipt, and the page looked only at the receipt.
- **Fix:** Each check of a pledged receipt or a portfolio fetches the pledgee's locks in the proved state. A
  lock is amber, with its deal and deadline, and leaves the collateral total. Without an answer, the verdict
  is amber too.
- **Test:** "name the lock of a pledgee" in `packages/web/test/live/collateral.ts`.
- **Cost:** One signed read from `f + 1` members, once the registry has a system table. Operators of release
  0.3.0 do not answer it, so such pledges are amber until the upgrade.
