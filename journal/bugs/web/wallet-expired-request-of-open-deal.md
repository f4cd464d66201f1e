# An expired request made an open deal look dead

Found by a model that used the wallet and the page in Chromium.

- **Symptom:** After a request for an open deal had expired, the wallet said "can never happen now".
- **Cause:** It reported the request instead of the deal.
- **Fix:** It shows the state of the deal, and the time until which that can still be completed.
- **Test:** "report a deal whose completion has expired as open" in `packages/web/test/live/deals.ts`.
- **Cost:** None.
