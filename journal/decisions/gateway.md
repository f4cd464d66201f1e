# A gateway without keys and without a database

## Problem

Banks that use Java, Go or .NET had no client: a Java program could commit a hand-encoded pledge, but
not verify its acknowledgment. A native client for each language would repeat the failover, the
freshness rules and the deals. The targets were 10 ms more than the Rust client for the main job, and
5,000 transfers a second.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Idempotence | Idempotency keys in a durable table; the request id | The id. The ledger executes it once and keeps its outcome, so the prepared request is the key. A table would add an `fsync` to each write, and tie a caller to one gateway. |
| An unknown outcome | 200 with a status; an error | 503, like every other state in which the caller must repeat the call. A rejection and a failed check get 409, so a caller that reads only the status is safe. |
| The version in a prepared request | One operator's word, as in the client; a proof by nonce; a recent block proof | The recent proof, at or after the highest block that the gateway has seen. The client can sign again after a false version, but the gateway has no key. A nonce would double the job. It is used only if the recent proof denies the signer its role. |
| Large integers | All 64-bit numbers as strings; none | Numbers, all below 2^53. Inputs above that are refused. Proofs and deal files are strings, because a site's totals can exceed it. A feed cursor reaches it at height 2^33. |
| An account's changes | An `AccountTracker` on the server; the feed's filter alone; a cursor with state | The cursor. The filter misses a holder's releases and has every enforcement. A tracker has the whole portfolio, which each webhook event would rewrite. The cursor has only the receipts pledged to others: none for a bank. |
| Webhook order | A queue of events; one pending event | One, stored with the cursor after it before it is sent. The feed is the queue. |
| A pruned or lost cursor | Start again and say so; stop and say so | Stop, and keep trying. With some operators down, `f + 1` refusals do not show that the history is gone. |
| Webhook URLs | Any; a list of origins | The list. Otherwise the token reaches every server of the bank's network. |
| The description | A list beside the router, as in the operator; the handlers' types | The types. Both now use the crate `openapi`. |

## Wrong guesses

- **Every change of a receipt names its pledgee.** A registrar's hold is an enforcement by the ledger,
  and names only the holder. With the small cursor, the lender heard of the restored pledge but not
  of the hold. The first test of the registrar's routes showed it. The client now reads the history
  of each newly held receipt, [before the hold or after it](../bugs/reviews/cheating-the-registrar.md).
- **A replayed proof tests freshness.** With `GET /v1/receipts/{id}` changed to accept a recent proof,
  that test still passed: an earlier read had raised the known height. Another test now replays a
  proof that is recent and high enough. Three other planted bugs failed at once: no live read for a
  denied role, an event marked as delivered before it is sent, and a wrong type in the description.
- **Fuzzing checks the answers.** Schemathesis passed 1,472 cases, but 14 routes refused nearly all of
  its inputs, which have no valid signature or deal file. The tests now check each of their own answers
  against the description.

## Measurements

`measure_gateway` ran against 4 operators on loopback with at least a million receipts. All shared 32 cores
with other work. Each pair of main jobs starts at the same instant. No job failed in any run. The second series has
faster blocks and proofs, and no change of the gateway's write path.

| Mean of 200 main jobs, direct and gateway (ms) | Run 1 | Run 2 | Run 3 | 400 jobs, beside 2,000 a second through the gateway |
|---|---|---|---|---|
| Load average 62 to 75 | 220.7, 222.1 | 215.6, 222.4 | 217.3, 219.7 | 219.8, 227.7 |
| Load average 31 to 41 | 129.8, 129.7 | 126.5, 131.5 | 128.8, 132.9 | 128.2, 135.6 |

| 50,000 transfers at 5,000 a second, p50 / p99 (ms) | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Gateway, load 61 to 79 | 534 / 1,270 | **2,961 / 6,264** | 294 / 701 |
| Direct, one call each | 1,191 / 2,574 | 994 / 1,842 | 278 / 875 |
| Gateway, load 38 to 46 | 554 / 1,143 | 250 / 2,434 | 144 / 212 |
| Direct, one call each | 566 / 1,406 | 1,170 / 2,561 | 148 / 722 |

The bold run took 14.8 s instead of 10, with the same CPU time as its neighbors. It probably waited
for cores; the cause was not established. With a proof for each transfer the gateway had 272 / 377 and
156 / 225 ms. One run at 10,000 a second had 318 / 2,886 ms, and took 12.6 s instead of 10.

The gateway uses 0.26 to 0.41 ms of CPU time for a transfer, and 0.37 to 0.52 ms with a proof. Its two
queues each dispatch at most once in 3 to 4 ms, and at once when idle. Under load, each should add about 2 ms
on average. The gateway was not measured without them; the direct rows are the only unshared calls.

## A test that hung

The test with 100 threads timed out once. In 18 repetitions it failed twice more, with `EBADF` in the
test's own `httpx` client, whose shared pool closed sockets that other threads used. With a client
for each call, 36 of 36 repetitions passed.
