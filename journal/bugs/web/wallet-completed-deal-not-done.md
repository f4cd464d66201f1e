# The wallet called a completed deal "Not done"

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** A farmer tapped **Complete the deal** after the bank had submitted it, read "This request
  changed nothing" or "You can start again", and could sell the same amount again. Activity kept that verdict.
- **Cause:** The screen reported the phone's request, but any party can submit a deal.
- **Fix:** Unless its own request has committed, the screen shows the proved state of the deal, in the words
  of the deal's screen (`deal-status.ts`). Activity stores no verdict for such a request. A completed deal
  also shows the parts of its splits.
- **Test:** "report a deal that another party has completed first" in `packages/web/test/live/deals.ts`.
- **Cost:** The result of a request for a deal waits for a checkpoint.
