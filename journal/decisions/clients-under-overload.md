# Clients and peers of a saturated registry

## Problem

With 33 faulty members every quorum needs [the slowest honest machine](starved-operators.md). In scenario 901946 on 100 machines, two seconds after a stall at the onset,
the operators admitted 5,600 of 60,000 offered requests a second, although the median machine had 0.9 idle cores. The backlog lasted for the rest of the run.
A model showed that the clients' policy by itself adds seconds whenever lanes are full. It also showed why refused calls went to the starved operators: the policy prefers
an operator without open calls, and one that refuses everything has none.

## Models

Both run the production policy in simulated time, so each cell is one deterministic run. **Neither is a measurement of real operators.**

- *Shared capacity*, a throwaway program: two clients, 100 operators, 2,400 calls a second in all, lanes that together hold 1 s of that, and 700 ms from a block to its answer. The load is 70 or 88% of the
  capacity, and 1.5 times that for 5 s in 20. From second 8 on, commits stop for 2.5 s, 8 operators lag and 33 are faulty. One ideal queue would have a p99 of 3.3 and 4.2 s.
- *Stalled lanes*, in `crates/client/tests/policy.rs`: one client, 1,000 writes a second, 67 lanes with a backlog of 600 ms that together serve 1,218, and the same stall.

## Changes to the clients

| Change | Model; the faulty operators | Without | With |
|---|---|---|---|
| 1. A lagging operator marks its refusal, and all kinds of calls prefer others for 4 s | 10 lag, 12,000 calls of four kinds: refused calls | 465 | 77 |
| 2. A waiting call goes to an avoided operator only if that has answered since its failure | Shared, 70%; silent: p99, calls for each write | 6.6 s, 2.17 | 3.5 s, 1.09 |
| | Stalled lanes; silent: p99 | 11.4 s | 3.5 s |
| 3. During `Retry-After`, a call may replace one that has ended, and the window does not grow | Shared, 88%; refusing: p99, refused calls | 6.6 s, 29,226 | 5.0 s, 13,205 |
| | Stalled lanes, without 4; refusing: p99 | 6.2 s | 4.0 s |
| 4. The backoff of a waiting write is proportional to the earlier ones, not exponential | Shared, 88%, after 3; refusing: p99, refused calls | 5.0 s, 13,205 | 4.2 s, 22,565 |
| | Stalled lanes, after 3; refusing: p99 | 4.0 s | 3.3 s |
| 5. Refusals by operators that also answer do not send a write to the avoided ones | Shared, 88%, after 2 to 4; forging: the slowest write | expired | 5.6 s |

- **2.** The former rule asked only for an answer in the last 10 s, which each faulty operator had given before the onset. Once the honest lanes were full, 60% of all calls went to the silent ones.
- **3.** A pause of 1 s emptied a lane, and the window doubled meanwhile, so the next second overfilled it. Calls alternated between 1,700 and 4,300 a second, and up to 10% of the capacity stayed unused.
- **4** needs 3. Alone it made 2.7 times the refused calls in the first model, and raised the p99 of the second from 6.2 to 8.0 s.
- **5.** The oldest writes collect the most refusals. After five they tried every operator in turn, with up to a second between two forgers, until they expired.

**Why a header.** A new error code would be a malformed answer to released clients. A longer `Retry-After` would stop the released Rust client for that long if all operators lag for a moment.
With the header, released clients behave as before, and the preference ends when at most `f` trusted operators are left.

## Changes to the operator

| Change | Gain by itself | Cost |
|---|---|---|
| A lagging operator refuses submissions, receipt proofs and block proofs before their handlers | No request is parsed or hashed, and no proof waits for its checkpoint before it is refused. Not timed by itself. | A retry of an executed request is refused too. The body is still read, because an unread one closes the connection. |
| After a saturation, state is served at a sixteenth of the rate, which returns linearly in 30 s | In its test, 1 MB/s in place of 19. In 901946 the three most needed machines served 3 to 9 MB/s, and their two threads for it took 0.06 to 0.08 cores, besides the packets. | A rebuild is slower while its sources are saturated. Blocks for catch-up are exempt. |
| A peer that asks for offers and runs no consensus gets no batch, and one progress report a second | By calculation for 901946, 300 of 987 lane messages a second, their acknowledgments, and 1.8 of 5.4 MB/s | A peer that starts consensus fetches the batches of one round trip more. |
| A new connection causes second copies only to its own peer | In 901946 the restarts of 33 peers raised the copies from 1 to 119 a second at the median, in a network without loss. By calculation, two thirds of those end. | |

The tunnel and its kernel threads took about 0.48 cores for 5,100 packets a second in that run, so the last two rows should be worth about 0.05 and 0.03 cores. That is an extrapolation.

## On real processes

The five changes to the clients and the operator's first two, together (8b66fb0a against 7ce0096f), ran alternately on 32 idle cores over loopback, with 1.5 million receipts without terms. Each cell lists every run.
19 operators with an ordering rate of 12,000 took 9,500 writes a second for 30 s. At second 5, six were paused for good, and a seventh for 2.5 s.

| | Before | After |
|---|---|---|
| Block proof p99, s | 5.9, 5.3, 4.9 | 5.5, 5.5, 5.4 |
| Its p99.9 | 11.3, 9.8, 8.0 | 6.9, 7.2, 7.8 |
| Its maximum | 13.5, 10.7, 10.5 | 7.7, 8.7, 9.2 |
| Hedges, thousands | 23.7, 16.3, 16.1 | 6.9, 8.2, 7.9 |
| Refused calls | 1,654, 1,503, 1,399 | 491, 445, 476 |

**The p99 did not improve**, unlike in the models; the tail beyond it and the wasted calls did. We did not find what sets that p99.

Beside each run, two registries of seven took 20,000 writes a second with two operators paused and two limited to 0.15 to 0.19 cores. They committed 8,000 to 8,600 a second before and 7,300 to 9,500 after,
with 42,000 to 56,000 and 30,000 to 66,000 unknown outcomes, and the slow operators spent about 30% of their time on clients in both. **That is no gain.** Both commits still count an operator as lagging only
for 500 ms after a late execution, so these changes depend on a longer state of starvation in consensus.

## Unknown outcomes

A refusal proves nothing, and the same bytes may have been submitted before, so a client's submission still ends as unknown if the backlog outlasts the request. The load driver now proves
the receipt of each such request after the run, and reports how many never applied. The checker sees those proofs too. Each of these writes remains a miss and a part of `unknown_count`.

## Tried and not adopted

Operators that send a head and then drop the write remain the worst case if they begin during a stall: 7.2 and 8.2 s in the first model, from 9.4 s at 70% before. They never refuse, so they take all that the honest lanes refuse.

| Option | p99 at 70; 88% | Verdict |
|---|---|---|
| Once over `f` operators have refused, every operator gets a window | 5.5; 5.9 s | Those windows count as refusals, so the client would call the registry saturated for as long as one operator refuses. |
| Meanwhile, at most four calls to an operator without an answer in the last second | 6.2; 9.1 s | No clear gain. |
| No call at all to an avoided operator, in place of 2 | as with 2 | False suspicions would leave lanes unused. |

In scenario 264707 a starved machine received about 500 control messages a second, 200 more than it sent. In the simulator, an excess of that size is the complaints of the faulty leaders' group,
which no receiver can prevent. The remaining packets follow the rates of batches and progress reports.

Not built: sharing the driver's calls for background proofs, or resolving a copy by its original's acknowledgment in the same client. Both would only lighten the benchmark.
Reads by nonce already avoid an operator that is slower than the median one, and get a hedge at 1.5 times that median.
