# Cheating with the registrar and the gateway

A model that wrote none of their code read it, followed both guides, and played each party. This is a model's review, not an outside audit. It used four local operator processes, the command line of this release and of 0.2.0, and short Python programs.

## Findings

| Party | What happened | Fix |
|---|---|---|
| One officer | It kept a signed lift, let another lift end that hold, and submitted the first after a second order had frozen the receipt. The hold ended at once. A draft can be valid for 7 days. | A lift names the version of the held receipt. |
| Lender | Once operators had pruned their first blocks, the gateway reported every hold in the registry to a lender, also of unpledged receipts. | The client reads the pledgee from the end of the hold, or from its record. |

**A lift names a version.** Only the registrar changes a held receipt, so the holder cannot evade that version as it could one in a hold. The time of the hold in its record would also work, but drafts start early to allow for slow clocks, so a quick lift would fail. A withheld `hold` or `cancel-rekey` can still cancel a later notice; that moves nothing, and the notice can be repeated.

**The pledgee is read after the hold.** Naming it in the derived request would change the feed of every verifier. The blocks after a hold exist for as long as the cursor is valid. Operators without a history index [have no history of a receipt](../clients/foreign-hold-without-index.md), so the client reads the feed.

## Attempts that failed

| Attempt | Result |
|---|---|
| Act without an appointment, with one signature, with one signature twice, or after the dismissal | Refused, or `wrong_key` |
| Submit a committed hold again after its lift | Nothing applies. |
| Sell after the officers have signed a transfer | The act holds the buyer's receipt, and the guide now says so. |
| Transfer or release a held receipt; transfer or pledge to the ledger's account | Rejected |
| Suspend the site while transfers and a voiding are pending | Each executes, and a dismissal lifts the holds. |
| Confirm a locked sale after a hold on its receipt | The deal is `blocked`. |
| Wipe one operator, kill all and start three, with a pending rekey, transfer and voiding | Transfer and voiding execute within 7 ms after `due_ms`, the keys change, and the pledge survives. |
| `title`, `holdings`, `collateral` and `bind-key` of release 0.2.0 | No false holder, pledgee or key |
| 16 clients for 60 s, with 16 kills of the gateway, 8 pauses of one or two operators, and one operator that replays answers or signs false refusals (196 times) | 1,061 commits and 5 expiries. Each live read has the exact version, and each sampled repetition the same status. |
| Repeat a submission after the removal of its delegate, a change of keys, or pruning | `committed`, and after pruning 503 |
| Webhooks over HTTPS with a private authority, a full disk and 9 kills | All 10 changes arrive in order. The log has no token or secret. |
| Eight unusual paths and methods without a token | 401, or 405 for `POST /readyz` |
| Repeated fields, fractions, large integers and bad amounts in a preparation | 400 |
| 300 concurrent calls with a cursor | 256 succeed, and 44 get 429 within 0.1 s. |

Only read, not run: a holder can put one receipt beyond a hold by using 2^32 - 8 of its versions. That takes 17 million requests, where one split evades a drafted act too.

## Checks

`record --authorities` of the independent checker writes as delegates and as the registrar. Its model requires two officers and the exact delay. A test runs it through a wipe and a kill of all operators. It has no voiding or rekey, which the simulator covers.

Simulator seed 850000713 reported a delegate that outlived a rekey. The ledger was right: the workload had appointed the registrar a second time, which cancels pending acts, and the model has no governance. The workload now stops proposing once an act has committed.

`refuse_reads_until_identity_files_name_the_new_peers` could pass through introductions alone. It now requires the new peers before any message arrives.

`test_deliver_in_order_through_failures_and_crashes` met no forgery in 3 of 7 runs, and failed for that reason: its faulty operator had only answered a long poll. An operator now becomes the faulty one with its first false answer, and 12 of 12 runs passed.
