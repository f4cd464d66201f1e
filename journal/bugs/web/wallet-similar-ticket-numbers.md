# Another spelling of a ticket number issued the grain twice

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** `#1001` after `1001`, or `A 0017` after `A-0017`, was issued without a question.
- **Cause:** The search covered only equal number keys.
- **Fix:** The wallet also searches the similarity key of the command line, and the clerk must confirm that
  each receipt found is of another ticket. The search is repeated before each signature.
  `packages/vectors/deals.json` ties the key to Rust.
- **Test:** "ask before issuing a number in another spelling" in `packages/web/test/live/tickets.ts`.
- **Cost:** None.
- **Limit:** Operators of release 0.3.0 have no index of similar numbers, so the wallet then finds only equal
  ones.
