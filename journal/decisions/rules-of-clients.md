# Constants of the clients and of admission

These are the detailed rules and constants during the development of release 0.3.0, with their reasons. The specification states the mechanisms, and the code has the current values.

## Failover

One policy without I/O decides which operator gets a call: `crates/client/src/failover`. The packages
must make the same decisions on its vectors.

| Subject | Rule |
|---|---|
| Choice | Prefer an operator that is not slow, sent a response in the last 10 s and has no open call (for a block proof, none of that kind), and among those a near one: its quickest head took at most 1.5 times that of the nearest, plus 10 ms. Otherwise choose at random. A client without any such response sends its first read to three. Further reads of a future period wait for the first response, at most until one head deadline before that period ends. |
| Slow call | A write or block proof is slow after 1.5 times the median operator's latency, and at least 40 ms after that median, unless a large response of that kind is arriving. For 2 s its operator is then slow for that kind, and after a write for block proofs too, even as a caller's first operator. This is ignored while half of the operators are slow. |
| Circuit breaker | After a failure, avoid the operator for 2 s. Then give it one call at a time until one succeeds. A failure before that, or within 4 s, doubles the avoidance, up to 64 s. If at most `f` operators are left, use the `f + 1` that responded last. |
| Limit | Each operator gets an equal share of 12,800 open calls (512 in the packages). A call that needs one answer waits for an operator that is not avoided. |
| Head deadline | The median operator's smoothed latency plus 1.5 s, but 1.5 to 2 times that median; at least 200 ms, and at first 500 ms. A latency of over 6 s is not counted. For a proof it starts at the end of the period, and in Rust for a write after its upload at 2 Mbit/s. While the operator sends heads for other calls, the answer deadline applies instead. |
| Answer deadline | The same from the head, at least 500 ms and at first 800 ms. That of an open write follows the estimate downward. Each part of a large response restarts it, up to 5 s from the call's start. |
| Hedge | A late call stays open, and another operator gets the same bytes, preferably one that responded in the last 100 ms. A second one does too if that one has not responded in 10 s, or if the late call is a write with its head, and not that write's first late call. |
| Retry | A failed call is replaced at once five times, then after 50 ms, doubling to 1 s, with jitter. Those later calls rotate through all operators, avoided or not: to a random one that the exchange has not called, or else to the one that it called longest ago. A write that is still pending after 10 s, or a read after 5 s, is replaced too. |
| Refusal | `Retry-After` holds for all calls of that kind, up to 5 s. The second failed call in a row counts as a refusal of 32 ms, and each further one doubles that, up to 1 s. The operator then gets as many open calls as it had admitted, at least 4, and one more for each answer. An exchange that finds no operator waits 50 ms, doubling to 1 s. For a write without a call or an answer, it doubles with each 64 older writes that wait too, also after its own refusal. Such a write starts no call while those groups of 64 need all free calls. [Later changes](clients-under-overload.md). |
| Expiry, in Rust | While over `f` operators have refused a write in the last 10 s, a request in the second half of its lifetime that expires within the median latency is in [no further call](expiring-writes.md). |

A late call is *overtaken* if most operators that have since answered did so for a later call or
period. That is a failure of its operator, and so is having no head when a hedge wins.
A write's answer counts as having taken at least 40% of its deadline, because a copy may have committed it.
An exchange that has once found no trusted operator free also calls avoided ones that answered within 10 s.
Every late call to an avoided operator counts as overtaken.
Writes, proofs, checkpoints, block proofs by height, those by nonce, and other reads each have a hedge budget. A hedge counts against it until
4 s after its end. A write's hedge that is late after its head passes its part on to the next one.

| Late call | Budget |
|---|---|
| Overtaken, and its operator was silent for a whole deadline | not counted |
| Overtaken, while its operator answers other calls | 8, plus the open calls times 500 ms over the deadline |
| A write whose own operator has answered one that began at least 400 ms later, and has refused none since about 10 s before it; it counts as overtaken | 8, plus the open calls |
| Not overtaken, so the registry or the client may be the cause | 8, or 1 while a large response of that kind arrives |

## Bulk work

| Subject | Rule |
|---|---|
| Page | A call holds at most 256 requests in Rust, and 400 in the packages. |
| Window | A batch starts with 8 open pages (4 in the packages). A page that ends within 2 s adds one, up to 64 (24), and a slower one removes one. |
| Download window | A download of proofs starts with one open page, and adapts likewise, but counts only the time in which bodies arrive; in Rust to 4 s, up to 8 pages. Rust extends the timeout by up to `max_timeout_extension`, by default 0, while a response of known length arrives at a rate that completes it by then. |
| Page size in the packages | A page starts at 2 KB and is resized, by a factor of at most 8 and up to 62.5 KB, so that its response head takes 1 s. It is signed only when it can start, and sent after 2 s even if it is not full. |
| Upload window in Rust | Pages that await a response head hold at most 32 KiB plus the bytes that got one in the last 3 s; further pages wait. A page has at most half of that, but a larger request or chain of `after` operations stays whole. |
| Timeout in the packages | Once no page of a call has had an answer during the timeout of one, nothing further is signed or sent. Lookups of expired requests end likewise. |
| Timeout in Rust | Once no request of a batch has had an answer for the timeout, or for 2 s if a page has expired, that page is not sent and its outcomes are unknown. |
| Small submissions in Rust | While 4 pages with the same first operator have been open for 500 ms, further ones of up to 32 requests share one call every 100 ms. |
| Single calls in the packages | While 16 submissions or version reads are open, further ones wait and share a page. At most 64 exchanges of one kind run together. The wait for a shared page counts toward the timeout. A wait for that limit counts toward the timeout only while no exchange succeeds. |

## Mirrors

A registry file may name mirrors: `"mirrors": [{"api_url": "https://…"}]`. A client
sends the first two calls of a verified read to mirrors that it does not avoid, and all further calls to
operators. A mirror that loses to a hedge is avoided.

| Call | Server |
|---|---|
| A checkpoint; a block proof; a proof of a named period, after an acknowledgment or of the last seconds | a mirror first |
| A live proof, which is the default; of a proof with several pages, only the first | operators, because with a slow device clock it rests on the server's clock |
| A write, the time, and any answer without a proof | operators |

A slow mirror must not use up the 64 s for which operators keep a period. Rust sends a proof of a named
period that ended over 12 s ago, and the later pages of a title, only to operators. In the packages, a
download leaves the mirrors once it has taken over 4 s plus 16 s times the part that is done, and a title after 4 s.

A mirror's refusal or `Date` counts for nothing, and its answers are verified like an operator's.
`vidalia mirror` ignores the list.

## Freshness

A live proof includes every request that was acknowledged before the read began, even if the device's
clock is wrong and `f` operators lie.

1. A committed block is dated at most 500 ms ahead. The client sends the period of its clock plus
   500 ms as `min_period`, or a later period that it has verified before, and refuses an earlier one.
   It forgets a verified period that ends over 30 s after the operators' time, as after a reset of the registry's time.
2. It sends the time since the read began as `max_age_ms`. An honest operator derives the same bound
   from its own clock, and waits for the later of the two.
3. It accepts a checkpoint that ends over 2 s after its clock only if the offset
   explains that.

Before step 1, the client finds a *time floor*, which replaces its clock if it is later, and holds for 60 s or
until the clock steps. It reads `unix_ms` of `/v1/status` as a signed answer. The floor is the `(f + 1)`-th smallest time, if that is
at most 200 ms ahead of the clock, and otherwise the `(f + 1)`-th largest of `n - f`. Without enough answers
within its timeout, the read fails. In JavaScript, `fetchClockLagMs` returns the
floor's lead over the clock, at least 0, or `undefined` after 3 s without one. Responses may be delayed, so step 1 adds the duration of the
measurement to the floor. If that exceeds 2 s, a read that began over 2 s after the measurement did measures again.

| Device's clock | Operator | Result |
|---|---|---|
| correct | any | current |
| slow | any | current |
| fast | any | current. Over 2 s ahead of the floor, the client instead requires the period of a block with its nonce. If none arrives in 3 s, it waits for the clock's error; if that exceeds the timeout, an error after 5 s names it. |

No statement of operators lowers `min_period`, so not even all of them can make an old proof pass.

## Block proofs

A block proof needs no committee. Any error or invalid answer is a failed call.

| Query | Calls |
|---|---|
| Live | A new nonce, which needs no clock. |
| After an acknowledgment, or a height | `min_height` with `wait_ms=2000`. A nonce follows if an authentic block is too old or too new by the device's clock, or on `not_signed` unless the known block is recent. Beside that nonce, Rust repeats the first read every 500 ms, at other operators. |
| With a write | `POST /v1/requests/block-proof`. Without a valid proof in that response, the client reads after the acknowledgment. |

A slow first call gets a hedge outside the budget, preferably to an operator that answered that kind of read in the last 2 s. Losing to it
is a failure for a nonce, and otherwise only after the deadline.

A mirror sends the reads of each 5 ms, up to 256 receipts, in one call, and splits the verified proof.

## Clock offset

The offset is the operators' time minus the device's. A request is dated by the corrected clock.

| Step | Rule |
|---|---|
| Measurement | Before it signs without a confirmation, the client reads `unix_ms` of `/v1/status`. The offset is the largest of `f + 1` operators' offsets that lie within 1 s, or 0 if that is from -2 s to 0.5 s. This read is unsigned and counts listed URLs, so a write with a correct clock needs no committee. Any other result than 0 is measured again with signed answers. |
| First write | The first write that finds its receipt's version needs no measurement if a `Date` confirms the clock, and a verified checkpoint ended at most 5 s before it. So the clock is not fast. If the clock is then measured to be slower than the request's lifetime, and `f + 1` members sign that the request expired without executing, the client signs the same version again. |
| Confirmation | A measurement holds for 10 s. A response whose `Date` is from 2 s behind to 0.5 s ahead of the corrected clock renews that time, and any other `Date` ends it. A step of the device's clock of over 500 ms needs a new measurement. |
| Failure | The read ends after 3 s, and the last offset counts as measured. |

Otherwise a client never signs again because its request was refused for its expiry: a faulty operator could
keep a request that is dated too late, and submit it then.

## Version of a write

A call signs only for the holding or pledge that existed when it began, unless its caller names a version.

| Write | Version |
|---|---|
| A release or an enforcement, also in a `bundle` | The *prior version*, in its only request. Anyone can pledge a receipt to a lender, so a later version may secure another loan. |
| Any other | One operator's unsigned record. After a proved `version_conflict`, the client signs once more if it finds a prior version that differs. Otherwise it returns the conflict. |

The client finds prior versions from signed answers of `POST /v1/receipts/ages`, and uses no time of day.
`sent` and `received` are the times from the start of the call until it sent that HTTP call, rounded down to milliseconds, and
until the response arrived, rounded up.

| A member's report is | If | An honest member |
|---|---|---|
| old | `age_ms >= received` | had that version before the call |
| new | it is null, or `is_exact` and `age_ms + 1 <= sent` | did not have it |
| uncertain | otherwise | may do better when it is asked again |

1. Each member's latest report counts, except that an uncertain one does not replace another of the same version.
2. The prior version is the `(f + 1)`-th largest version of the old reports, if there are that many.
3. A report *agrees* if it is new, or its version is at most the prior version. The read ends once a quorum agrees for each
   receipt. The prior version then includes every request that was acknowledged before the call, unless the receipt has changed since.
4. From 3 s after the read began, it also ends once each receipt has such a quorum, or a prior version with which at most `f` reports disagree.
5. Without a prior version, a release or an enforcement signs version 2^32 - 1, which no pledge has, so the ledger proves a
   rejection. If the read times out, the call is unavailable and has signed nothing. That also happens if the pledge is younger than the delay of the responses.

Rust repeats the read beside the first one while a report is uncertain, after 100 ms and then at doubling intervals.
The packages read in rounds, the first of 3 s and each later one twice as long, and apply step 4 to each receipt from the end of the first.
A monotonic clock stops while the device is suspended, so clients add to `received` any further time that the device's clock has counted, in Rust from 500 ms on.

## The committee

`/v1/committee/proof?compact=true` proves the members and the registry id. `governance` proves the head of the governance tree as leaf 2 of
`state.system`, and `path` proves `leaf` in that tree: as leaf 1 if it starts with `path[0]`, and otherwise as leaf 0.
Before protocol version 4 the answer is leaf 0. A dealer then chooses leaf 1, but leaf 0 has its hash, so it cannot start with the hash of leaf 0.

    leaf 1 = hash of leaf 0 [32], list<identity_key [32], api_url as a string>
    leaf 0 = format u8, revision u64, epoch u32, list<Member>, further fields
    Member = id u16, name, peer_address and api_url as strings, identity_key [32], other keys [272]

| Subject | Rule |
|---|---|
| Freshness | Former members keep their identity keys. The client takes the first proof whose period ended at most 30 s before its corrected clock. In a halt there is none, so calls after an older proof have a nonce. A list of identity keys counts once a quorum of those keys has signed proofs of it. |
| Long list | A slow clock hides the age of a proof, and today's faulty members may be over a third of an earlier, smaller committee. If `f` of the proved members is below `f` of the called URLs, `f + 1` of those URLs must send proofs of the same identity keys. |
| Lifetime | 60 s. Leaf 1 takes about 140 bytes of JSON for each member, and leaf 0 3 KB. Concurrent reads share one fetch, which in Rust starts with one operator, also without connections. |
| Refresh | Once a signed read has been open for 1 s, the client looks beside it for a proof of a later period, for up to 3 s and at least 3 s after the last fetch. If it finds none, the cached committee stays. If the members differ, open reads start again; answers of former members no longer count. |
| Short list | If the registry file lists fewer operators than a quorum, calls with a nonce go to the `api_url` of the proved members instead. So does the rest of a read of the committee after such a proof that is not fresh. |
| Registry id | That of the registry file, or else of any verified proof of the committee. |

A forged list can thus make a read fail, but not change its answer. That assumes that its author holds the identity keys of no quorum of a past
committee, nor of over a third of any committee since 90 s before the device's clock.

## Suspended sites

A suspension changes no receipt, so the change feed does not show it. A tracker keeps `suspended_sites`: the suspended ones among the sites
of its receipts. A *site change* `{site, is_active, receipts}` reports a site of tracked receipts whose standing differs from that set, in the order of the site ids.

| Call | Source of the standing | Result |
|---|---|---|
| `poll_account` | `/v1/sites/suspended` at the `period` of the latest checkpoint, after it has advanced the tracker | `changes` and `site_changes` |
| `poll_account_changes` | none; it leaves `suspended_sites` as it is | the changes |
| `reconcile_account` | the portfolio proof | also `site_changes` |

## Overload

Requests are free, so each operator limits who may use its lane. A request beyond a limit gets
`overloaded`, and may be sent again or to another operator.

| Sender | Limit at one operator |
|---|---|
| All keys that are not a current key of the signer, together | 256 bytes a second, after a burst of 64 KiB. Within it, `wrong_key` is proved like any rejection. A key is current once the operator has executed its `open_account` or `rotate_key`. |
| One account's signing key, its recovery key, or one operator | None until the lane's backlog is half full. The fuller it is, the less a sender may have used the lane in the last seconds, so floods leave the rest to lighter senders. |
| One account's committed requests, through all operators together | 64 KiB a second, which is about 470 single transfers, after a burst of 4 GiB. Small requests of its recovery key are exempt. A restarted operator counts from its last snapshot. |
| A signer whose requests are rejected | Each request through this operator that does not succeed adds its bytes to a debt, and each that succeeds repays twice its bytes. The debt counts as recent use, and falls by `max_requests_per_second / 100n` transfers a second. At 3,000 times that, the signer is refused, except for small requests of its recovery key. |

By default, a lane among 100 takes up to 2,000 uncommitted transfers while the registry is busy. A busier client
must spread its requests over operators, as the three clients do. While requests wait in the backlog, a batch
call that does not fit is refused as a whole. One that is refused only in part returns when its other requests are acknowledged.

Through all honest operators together, the rejected requests of one account and their copies add at most
1% of the ordering rate to the log (139 KB a second by default), after a burst of 30 s of that rate and
beyond twice its successful requests. An honest operator does not send a request that it has sent, or seen
in another lane, in the last 2 s, or one that has a result.

### Read budget

Every call draws on one budget, counted in proofs, except a submission that succeeds or gets a transient
refusal. A call or an event of
a stream costs 4, each proof 1 more, a signed answer 4 more, a history query 8 more and a governance query 64 more.

| Subject | Rule |
|---|---|
| Rate | From 1,500 to 20,000 a second for each core: as much as leaves 30% of the operator's CPU time idle. The burst is 1,500 for each core. |
| Excess | It waits for up to 4 s, or for a longer `wait_ms`. A read of the state or the history then gets `overloaded`. A recent checkpoint, a status or an error is sent all the same. |
| Early refusals | While other work leaves only the minimum rate, or the disk stalls, a read gets `overloaded` after 0.2 s plus 2 ms for each proof, and at once if its address's earlier calls alone take longer. Addresses share 100 such refusals a second for each core, after a burst of 500. |
| Lag | An operator that refuses writes because it is behind the others also refuses receipt, batch and block proofs at once, with `overloaded`. |
| Order | Routes get equal shares, and within a route each client address gets the same number of calls. |
| History queries | One address has at most 4 in progress. Further ones wait for up to 4 s. |
| Proofs of writes | A receipt proof, or a block proof without a nonce, has a further 1,500 a second for each core, with a burst of 3,000, if its receipt changed in the last two signed periods or later. That applies once for each receipt and period. The first receipt of a batch decides. |

A flood of checkpoint or proof calls thus delays neither a version read, nor a submission, nor the proof
of its result. performance/reads.md has the rates.

### Limits of a client address

These limits cover accepting a connection, parsing a call and verifying a submission. They apply unless
`api.requests_per_second_per_address` is 0.

| Subject | Limit of one address | Excess |
|---|---|---|
| Calls | 5,000 a second by default. A submitted request that already has a result counts as one more, and an invalid signature as three. The last admitted call can exceed the limit by its own signatures. | `rate_limited`; beyond 100 a second, after a delay of 1 s |
| The same, of all addresses together | An equal share of 25,000 a second for each HTTP thread, in which a new connection counts as 4. An address below that share is not affected, unless the share is below 4 a second. | `rate_limited`, after 4 s |
| Connections, except on loopback | A quarter of `api.max_connections`, and 1,000 new ones a second after a burst of that many | closed at once |
| Memory of bodies, waiting calls and unread responses, beyond 16 KiB each | 64 MiB of the operator's 256 MiB | `overloaded` |

The kernel also holds up to 256 KiB of unread and about 80 KiB of unsent bytes for each connection, and those in flight.
One connection therefore uploads at most 256 KiB in a round trip.

## Block proofs

A block proof does not wait for a checkpoint. A read takes `wait_ms` and at most one of:

| Parameter | Block | Duration |
|---|---|---|
| `min_height`, by default 0 | One with results and this height or more: the latest signed one of the last 1.5 s if the operator still has its state, or else a later one. On an idle registry it is old, so use a nonce. An operator that lacks the height and is over 2 s behind answers `not_ready`. | until that block is signed |
| `nonce`, 32 random bytes in hex | A new one that depends on the nonce | that of a write |

Without such a signed block within `wait_ms`, the answer is `not_signed`. Only the `POST` with a nonce sends its
response head at once, as a batch submission does, and its body is then `null`.

```sh
curl "http://127.0.0.1:7000/v1/receipts/7/block-proof?nonce=$(openssl rand -hex 32)"
```

An operator orders its readers' nonces in one request of 153 bytes for each batch of its lane, at most 20 a second,
which no limit on rejections counts. One block serves about 4,096 receipts for each such request, and as many for other reads; further ones get a later block.

`POST /v1/requests/block-proof` is a batch submission that also proves up to 256 receipts, in the
block of its last result or a later one. `proof` is null unless all requests are acknowledged and the operator can prove that block.
