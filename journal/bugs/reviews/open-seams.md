# The limits that the seam reviews left open

Seven [reviews](seam-reviews.md) each ended with a list of open limits. A model went through the lists,
reproduced what it could, and fixed what was real. Each named test failed before its fix unless the
text says otherwise. Figures are from single simulated runs. Limits of lanes, complaints and the backoff
belong to the rewrite of consensus and are not covered here.

## History against removal

**Problem.** A removal waits for the backfill. A sole holder that sent full pages in time had no
deadline: 74 s for 128 pages of blocks and 66 s for 56 pages of checkpoints, growing with the history.
The block backfill had two ways to give a gap up, and a third rule to arbitrate between them.

| Option | Verdict |
|---|---|
| Survey the next block also while pages arrive | The holder can feed one honest member slightly ahead, so that a quorum never lacks the next block. |
| Survey the lowest block of the gap | A prefix that is lost for good would put a deadline on the widely held rest. |
| Wait only until `f + 1` next members claim the history | Faulty members claim at one switch and deny at the next, and the last honest holder is removed. |
| Ask how far down each member's history reaches; the quorum's bound only rises | Chosen. Feeding moves no bound that is already known. |

Gaps now take turns, which replaces the retry times, the preemption rule and the flush timer.

An earlier review had rejected a hard deadline, because it cannot tell a faulty holder from honest
founders after a fourfold growth. That state is now prevented: growth waits for the history too
(`grow_committee_only_after_its_quorum_has_the_history`). It costs nothing while the old members are a
quorum of the new committee.

The first three versions of `complete_before_sole_holder_has_sent_all_blocks_and_fetch_the_rest` passed on
the old code. The search for the holder took over 1 s, which started the old survey. The holder has
to send its first page at once.

With the new request order, a flipped bit in an existing test hit a batch's signature, which no hash
covers. The backfill had stored it. Nothing reads it, and it is now cleared.

Checkpoints have no contiguous range to survey. A long gap asks all members every 30 s, and gets its
deadline once a quorum has no checkpoint in it. By reading, a holder that keeps one honest member ahead
still avoids that deadline, and must then deliver 256 checkpoints in about 3.5 s. That needs history
that a quorum has already lost.

## A lost share behind a roster change

Ending the wait on a member's request would let one faulty member lose the history. Instead, the roster
change yields to a resharing of the current committee and then starts again
(`replace_lost_share_while_a_replacement_waits_for_the_backfill`). It needs no new state. The first
choice of timeout, 180 s, was too short: with 33 invalid dealings, paced verification can take 280 s by
calculation, and faulty members could have interrupted each attempt in turn. It is 10 minutes.

## A future clock at the start

| Option | Verdict |
|---|---|
| Take over the confirmed time of `f + 1` members | Chosen. Rolling restarts then form no quorum with the wrong time. |
| Also take over a later time | Built first. One wrong SIGUSR2 and `f` faulty members then moved restarted operators a day ahead (`take_over_no_later_time_than_the_own_clock_has`). |
| Refuse to vote after a long gap until SIGUSR2 | A long outage looks the same, and honest operators must continue alone. |
| Store the offset from the monotonic clock for each boot | It covers only a joint restart without a reboot, and a paused virtual machine could no longer be corrected by a restart. |

## Invalid activations

A cache or batch verification would divide the cost by 2 or 3. A blacklist cannot decide an outcome,
because an invalid activation must leave no state. The first rule checked only the proposer's
activation, but a leader can stay for ever and so withhold version 2. A second activation, of a member
that changes every 20 s, is checked too. A block now costs at most 134 verifications.

## Transport

| Limit | Before | After |
|---|---|---|
| Handshakes from one address | 3,000 of 3,000 in 0.3 s | 1,024 at once, then 204 a second |
| Short TLS records of 33 members, by calculation | 40% of the core's thread | 10%; the bursts of 0.3 s remain, at most one in 4 s |

Charging measured time was rejected, because a saturated machine would throttle honest links. The rate of
1,000 messages a second for each of 99 peers has not been run on 100 machines.

## Duplicate fetches of a slow operator

On 100 machines, each healthy operator sent 5.7 MB/s of catch-up batches to 17 slow ones. A slow
operator requests 32 blocks, all time out after 300 ms, and each is requested from two more peers. The
timeout adapts only to responses, which the duplicates delay. In the table, all responses share one link.

| Link time for one item | Items, duplicates in 60 s before | One retry for each timeout, 60 s | One for four timeouts once `f + 1` members timed out, 120 s |
|---|---|---|---|
| 20 ms | 2,368, 564 | 2,912, 22 | 5,888, 18 |
| 70 ms | 1, 2,142 | 768, 68 | 1,664, 26 |
| 100 ms | 0, 2,143 | 448, 134 | 1,088, 96 |
| 300 ms | 0, 2,143 | 32, 412 | 256, 126 |

A window that halves at each timeout was rejected, because `f` silent members would keep it small. The
first budget served the lowest item first, so an item that always times out starved the others
(`retry_item_although_lower_items_time_out_for_ever`). Batches that a lane delivers after their commit
are still dropped and fetched once more. The simulator's `degraded-compound` with 49 operators does not
show the collapse: honest operators sent 56 Mbit/s without the budget and 54 with it, and the proof p99
was 5.0 s in both. The fix has not been run on 100 machines.

## The rest

| Limit | Result |
|---|---|
| An altered last block without a certificate halts its operator. | Real. It rebuilds now. The operator had also recorded that block as signed, which defeated the first fix. |
| Backfilled final blocks lack certificates. | No halt. Whoever backfilled one has a later snapshot. `catch_up_across_final_block_whose_certificate_no_peer_holds` never failed. |
| Faulty members complete an abandoned proposal. | Stays. The ledger cannot tell it from a slow one, and it has `f + 1` honest approvals. If the proposer could close it, a faulty member would submit each proposal first. |
| While `f` members withhold reports, a change waits for each honest recipient's backfill. | Stays; see the third option of the first table. A quorum can remove those members, which the status names. |
| A newcomer delays its switch by `switch_deadline_ms`. | Stays. A removal without newcomers does not wait for it. |
| `signed-block.public` has no fixture and no fuzz target. | Added. The first target accepted only the original blocks and failed, because the fuzzer forges a CRC-32 within seconds. It now checks the encoding: 911,633 runs without a finding. |
