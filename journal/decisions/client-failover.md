# Client failover

## Problem

Submit-to-proof is a uniform wait of 0 to 2 s for the period's end, plus about 0.2 s to commit and
sign. Whatever failover adds to more than 1% of the requests goes almost fully into the p99. With 33
of 100 operators silent, a random choice meets one faulty operator with probability 0.33, two in a
row with 0.11 and four with 0.012, so a client that retries one operator at a time on a 500 ms timer
needs four timeouts to reach its p99.

Sending every request to several operators removes that tail, but each copy enters a lane, and every
operator verifies its signature. The same holds for a short timer: when a leader fails, every call
times out together, and the copies arrive just when the registry has a backlog.

## Design

1. **Shared health.** An operator that fails, lies or stays silent is avoided by all requests for 4 s,
   doubling to 64 s. There are no probes: when the suspicion ends, traffic returns, and about 0.6 s of
   it pays one hedge. A liar could pass a probe anyway.
2. **Overtaking.** A call is hedged once a call that started at least 100 ms later has been
   acknowledged in a new block. That shows that the registry commits and that this operator is the
   problem, and it names live operators, so one hedge suffices.
3. **A budget for timer hedges.** Without that evidence, calls are hedged after 500 ms to 2 and then
   4 operators (7 tried: 0.33^7 = 0.04% all faulty), but for at most 500 requests per second. A client
   with little traffic, which has no evidence, always has budget.
4. **Responsive operators.** A call to an operator that answered another call in the last 400 ms is
   hedged only after 1.1 s. New calls avoid that operator at once.
5. **Overload.** `Retry-After` applies to all requests. While more than `f` operators have sent it,
   nothing is hedged.

## Measurements

Real processes on one 32-core AMD EPYC machine, loopback, 200,000 receipts with 10-byte terms.
Unrelated builds kept the load average between 100 and 400, so latencies are noisy and counts are
the better evidence. Each cell lists every run. Variants were built by removing one rule.

19 operators, 3,000 writes/s for 20 s; 6 stop answering clients at 3 s. Rule 4 did not exist yet.

| Variant | Submit-to-proof p99, ms | Hedges |
|---|---|---|
| Rules 1 to 3 | 2,294; 2,360; 4,641 | 340; 333; 2,101 |
| Without shared health | 3,188; 3,304; 4,290 | 5,300; 5,304; 7,226 |
| Timer only, with the budget | 5,534; 6,152; 3,666 | 1,876; 1,520; 1,392 |
| Timer only, no budget | 3,790; 2,642; 2,594 | 5,450; 2,466; 1,904 |
| All rules (two later runs) | 2,386; 2,292 | 286; 310 |

In the run with 4,641 ms, acknowledgments had already slowed to 1.8 s before the fault began, and
the cluster changed its leader.

The same cluster for 10 s, with a partition that stops all commits for 3 s:

| Variant | Hedges | Acknowledgment p99, ms |
|---|---|---|
| With the budget | 1,755; 616; 504 | 4,029; 3,468; 3,504 |
| No budget | 8,722; 12,450; 11,064 | 6,090; 4,321; 3,544 |

A plain timer is thus acceptable against silent operators, but floods a stalled registry; a budget
alone stops the flood but starves failover. Overtaking gives both.

## Wrong guesses

**Overtaking alone was expected to cause no false hedges.** With 100 operators, 3,000 writes/s and 33
paused for 22 s, the p99 was 2,743 ms, but 6,512 hedges met only 1,178 failures. On a saturated
machine honest lanes differ by several hundred milliseconds. 19 healthy operators confined to 2 cores
at 5,000 writes/s reproduced it, which led to rule 4:

| Variant | Hedges in 15 s |
|---|---|
| Without rule 4 | 2,689; 2,083 |
| With rule 4 | 0; 53 |

Its price is that an operator that answers some calls and drops others delays those by 1.1 s instead
of about 0.6 s, until it is suspected. That case is not measured.

**Pages of proofs were fetched one after the other.** At 150,000 writes/s on 4 operators, 15,000
proofs are due at each checkpoint, and submit-to-proof p99 was 2,916 ms at a lag of 94 ms. With
concurrent pages it was 2,493 ms at a lag of 227 ms (one run each).

## 100 operators

With all rules, 1,000,000 receipts, 10,000 writes/s for 30 s and 33 operators paused from 8 s to 30 s,
every write committed and no promise was broken, but the submit-to-proof p99 was 5,556 ms. The cluster
got about 15 of the 32 cores and stalled from 3 s to 7 s, before the fault. From the onset on, the
p99 of single seconds was 2.2 to 3.5 s. The target at this rate is not shown; it needs an idle machine.

## Overload

10 operators with `max_requests_per_second` 5,000 were offered 10,000 writes/s for 30 s, and
committed 8,473/s. The client made 16,495 calls, 731 of them refused and 420 hedges.
Checkpoint lag was at most 83 ms.

## Second design: response heads and a budget for all duplicates

On 100 machines in five regions, 30 to 45% of all submissions were hedges with no fault at all.
Acknowledgments took 350 ms at the median and 550 ms at p99, and rule 2 compared each call with the
*fastest* later one, so ordinary spread looked like a faulty operator. With 33 operators frozen, the
duplicates slowed the rest, which caused more duplicates. Loopback had hidden this: it has no spread.

Silence cannot tell a frozen operator from a slow registry, so the operator now says which it is:

| Rule | Replaces |
|---|---|
| An operator sends the response head of a batch on admission. One that sends no head while the median call that started 200 ms later (or 3 head delays) has one is unreachable. All its open calls fail over at once, outside any budget. | Waiting for a later acknowledgment, which also fails while the leader is among the frozen |
| A call is overtaken when the *median* of the last 31 acknowledged calls started half their latency later. With the grace time, that hedges at about twice the median latency. | The fastest call and a fixed 100 ms |
| These hedges draw on a budget of a tenth of the client's requests, with a burst of 0.6 s of its traffic. | No budget |
| After a suspicion, an operator gets one call at a time until it gives a verified answer. | All of its traffic at once, which paid a hedge after 4, 12, 28 s and so on |
| The timer is three median latencies, from 500 to 1,500 ms. | 500 ms, below the healthy p99 |

Asking other operators for the outcome by id was not built. An operator that has executed a request
already answers a copy without putting it into its lane, so it would save only the upload.

The rules were landed and measured together. 19 processes at 3,000 writes/s with 6 paused for 9 s
made 112 hedges in 10,552 calls, each for a call that really failed; the slowest acknowledgment took
581 ms. 100 processes at 15,000 writes/s on a saturated machine (acknowledgment p50 551 ms, p99
819 ms) made 2 hedges in 49,705 calls. An operator that sends the head and then drops the request is
tested only against a mock.

## Third design: one policy for three languages

The second design served a busy driver and nobody else. A new client drew another operator for each
step, pages were hedged while they arrived, and the packages doubled their calls every 600 ms without
a budget. [The rules](../../docs/protocol/clients.md#failover) are now one policy without I/O, which
JavaScript and Python replay from a recorded trace.

The two token buckets became one limit on *open* hedges. A busy client needs no speculative hedges,
because its other calls supply evidence, and an idle one never has more than a few. Eight open
speculative hedges serve both.

All runs used debug builds (except the 0.1.0 command line) on a 32-core machine with a load average
of 30 to 120, old and new alternately. The rules were measured together, except for the steps below.

| Run | Before | After |
|---|---|---|
| Cold `transfer`, 100 plain HTTP addresses with 80 ms, 33 silent; 3 x 100 jobs: median; slowest, s | 0.88 to 0.89; 1.49, 2.01, 1.89 (0.1.0) | 0.40; 0.68, 0.70, 0.77 |
| `issue` after 5,000 unverified receipts at 2 Mbit/s, one run | fails after 22 s (0.1.0) | 37 s |
| Key exchange that OpenSSL 3.0 selects | P-384 (0.1.0) | X25519 |
| 10 operators ordering 3,000/s, offered 7,000/s for 6 s: acknowledgment p99, s | 12.1, 12.2, 12.2 | 12.2, 11.9, 12.1 |
| The same at 1,000/s, the leader and two others paused: acknowledgment p99, ms | 936, 686, 952 | 651, 585, 739 |
| Its submit-to-proof p99, ms; hedges | 2,250, 2,227, 2,462; 301, 153, 316 | 2,236, 2,206, 2,368; 123, 47, 189 |

The first four rows predate the last two corrections below.

### What the first draft got wrong

| Draft | Evidence | Correction |
|---|---|---|
| An overtaken write is hedged at once | 832 copies of 6,000 writes after a modelled stall of 3 s, because the backlog is not answered in order | A grace of half a timeout after a stall: at most 300 |
| A head timeout of 300 ms, and any connected operator as the hedge | 13 operators, 4 paused: slowest acknowledgment 806, 813, 1,115 ms against 668, 577, 635 | 200 ms, and an operator that responded in the last 100 ms; not timed alone |
| Each late call needs its own evidence | Leader paused: slowest 1,183, 1,490, 1,438 ms against 880, 902, 859 | All late calls to an avoided operator are hedged: 902, 789, 909 |
| With few trusted operators, use those whose avoidance ends first | Those are the frozen ones: 567 and 729 hedges in two of three runs; 1,670 extra calls in the model | Use those that responded last: at most 400 in the model |
| Aborting `fetch` frees its socket | One Node.js run of 20,000 transfers took 130 s: after the result, one unread response kept the process alive | Cancel the body's reader too |

### Misses

- The packages commit about 2,300 independent transfers a second, not 5,000. CPU time is the limit:
  450 to 500 us a transfer in JavaScript and 320 to 370 us in Python. In the JavaScript profile it is
  spread over pairings, signing, strict JSON and hex conversion. Binary acknowledgments are untried.
- Python with 1,024 threads moved 48 single transfers a second, and 68 with 32 (one run each).
- The policy runs against modelled operators in `crates/client/tests/policy.rs`, but not in the
  cluster simulator. Nothing was measured over HTTPS or on more than 13 operators.

## Running out of descriptors

On a saturated machine, the load driver of 100 operators ended with `Too many open files` in three of
three runs. Release 0.1.0 had limited the calls to each operator, hedges included. The policy limits
only their total and exempts hedges, and idle connections were unbounded. The transport now gives each
operator an equal share of 12,800 connections. The cause was inferred from the code; the descriptor limit
of those runs was not recorded.

## Hedges just before a timeout

The budget counts open hedges. In a stall, a write that timed out therefore passed its hedges to the next
one, which was about to time out too. `limit_duplicates_while_the_registry_stalls` showed it on a loaded
machine, with 16 hedges for a budget of 8. The Rust driver now starts no such hedge. The JavaScript and
Python drivers were not changed.

## Fourth design: budgets that a backlog does not enlarge

On a saturated cluster the third design made 4.7 times the hedges of 0.1.0. A model of operators with
queues, in `crates/client/tests/policy.rs`, reproduced that only once the backlog exceeded 5 s.

| Cause | Correction |
|---|---|
| A write that was pending after 5 s was copied outside any budget. | Writes wait 10 s. |
| The budget was a third of the open calls, so it grew with the backlog. | It is scaled by the deadline, and a hedge counts for 4 s after its end, which replaces the rule for expiring writes. Only a silent operator is exempt. |
| A copy that was answered at once overtook honest calls. | It counts as having taken the median latency. |
| Stalled writes used up the hedges of checkpoint reads: 7.1 s for one in the model. | One budget for each kind of traffic. |
| One lost packet opened a circuit breaker. | An operator that sends other heads gets the answer deadline. |
| After `Retry-After`, every waiting write called the operator. | A window of the calls that it admitted. |
| After an outage, refusing operators were the only connected ones, and kept a write until it expired (3 of 2,000 simulator seeds). | After five failures, an exchange chooses among all operators. |

Except for the window, the corrections were measured together.

| Model: 100 operators, 30,000 writes | Before | After |
|---|---|---|
| Saturated: copies; submit-to-proof p99, s | 17,335; 28.7 | 250; 9.0 |
| 33 drop writes, 1.5 times the capacity, the window alone: extra calls | 73,807 | 16,707 |
| 33 drop writes from 5 s: p99, s | 2.50 | 2.50 |
| 33 serve two thirds; a third of their load: p99, s | 3.10; 2.93 | 3.00; 2.91 |

With half the budget, the last row was 3.10 and 3.03 s. That smaller budget, without the window, ran on
real processes: 19 operators on 2 shared cores, 600,000 receipts with 10-byte terms, 9,000 writes/s for
12 s, alternately.

| Driver | Hedges | Committed per second | Proof p99, s |
|---|---|---|---|
| 0.1.0 | 4,592; 2,965; 2,973 | 5,013; 6,620; 6,770 | 16.6; 9.8; 8.7 |
| Third design | 27,132; 19,194; 8,437 | 5,438; 6,072; 7,120 | 12.7; 8.8; 5.9 |
| Fourth | 3,435; 2,178; 1,164 | 5,509; 7,019; 5,969 | 13.8; 5.8; 12.7 |

Rates and latencies followed the machine's other load, so only the fall in hedges is shown. At 2,000
writes/s with 6 of 19 operators faulty from 4 s of 20, proof p99 was 2,222 and 2,257 ms (paused), 2,192 and
2,227 ms (acknowledge and drop), and 2,211 and 2,196 ms (no response). No run had an unknown outcome.

### Cold jobs over HTTPS

A handshake and a call take three round trips, which left 60 ms of the first deadline of 300 ms. Each of
three late calls then got two hedges. The deadline is now 500 ms. Node.js also opened a second connection
when a call followed a response in the same turn of the event loop, and another after each abort.

### Open

In the simulator's compound scenario with a packet tunnel, proof p99 is 9.3 s. Operators that drop writes
look responsive there, because copies elsewhere commit two thirds of their calls, and the budget covers
5% of the writes where 11% need it. A deadline of the median plus at most 500 ms, a margin of at most
400 ms and a budget of all open calls together gave 6.7 s, but doubled the calls under overload, and four
times as many requests expired. Applying them only while no refusal is recent is untried.
