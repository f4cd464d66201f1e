# Misleading screens of the wallet and the page

Found by a model that used both in Chromium. Tests are in `packages/web/test`.

| Symptom | Fix | Test |
|---|---|---|
| Deals did not show which still carry the farmer's signature. | Each row has the proved state. | `live/deals.ts` |
| A deal that was blocked for good offered **Withdraw**. | A receipt past the deal's version ends the offer. | `live/deals.ts` |
| A locked receipt had no deadline. | It comes from the stored deal that has the lock. | `live/deals.ts` |
| A removed or expired delegate learned of it at **Confirm**. | The setup and the home screen check the key. | `live/tickets.ts` |
| In an outage, the advice not to repeat a sale took 24 s. | It appears after 3 s. | `live/faults.ts` |
| The portfolio broke quantities inside the number. | The table is wider, and that column breaks only at spaces. | `layout.test.ts` |
| Oats at 34 lb totalled "1,062.5 bu". | A total of other bushels names its own. | `wallet.test.ts` |
| A wrong holder was red, and a 19-digit id a malformed file. | Both are amber and name the cause. | `statements.test.ts` |
| "Verified here" preceded the first checkpoint, and a pinned page named a hidden button. | Both texts follow the state. | `statements.test.ts` |
| A far-future deal started on "Invalid Date". | It says "a date in the far future". | `wallet.test.ts` |
| `quota_exceeded` listed limits that the request cannot reach. | The text lists those of its operation. | `live/day.ts` |
