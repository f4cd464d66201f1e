# The page rejected the receipt that its search had found

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** A search for `2002` found ticket `2,002`, and then said "This is not receipt number 2002".
- **Cause:** The search ignores thousands separators, and the verdict does not.
- **Fix:** The only match of a search counts as that number. With a registry id, another spelling stays amber
  and is named as such, because a warehouse can have both.
- **Test:** "match a found number that has a thousands separator" in `packages/web/test/live/collateral.ts`.
- **Cost:** None.
