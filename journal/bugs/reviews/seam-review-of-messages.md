# Review of claims and messages

A model that did not write the code made this review. It is no outside audit.

It traced heights, offers, pages, batches, certificates, probes, time reports and signature
requests from a faulty member, newcomer or former member to their consumers. It covers the changes
since 0.1.0 in `peers`, `sync`, `replica`, `storage` and `checkpoint`, and the probe, chain and
epoch switch of `consensus`, as of commit fb37740. Lanes, leader complaints and the combiner of
block signatures were being changed, and are not covered.

One faulty member could crash honest operators, and so halt the registry. That is fixed. The review
found no way for `f` operators alone to obtain a wrong signature. Because it found a halt, another
review has to follow.

## Findings

| Finding | Evidence before the fix | Fix and test |
|---|---|---|
| A member withholds a batch of its lane from an operator, and answers that operator's catch-up request with the batch and one more. The response completed the block but counted as invalid, so the fetcher kept a height whose block had left. The next poll indexed it. The member can repeat this against each operator and after each restart. | The target panicked in `BatchFetcher::poll_requests`, among 4 simulated operators. Only one target was run. | An invalid response changes nothing. `keep_running_when_a_member_adds_a_surplus_batch_to_the_requested_ones` |
| A snapshot download that blocks had overtaken was no longer polled, and was dropped once it was idle. A response or completion at that time queued a job that only a poll starts, so it never became idle. Until a restart, the operator then starts no snapshot, no pruning and no other download. Honest peers suffice. | The download had not ended 20 s later in 1 of 32 seeds. The test depends on that timing, so a change of the simulator can weaken it. | The replica counts the jobs that it has started. `end_download_that_blocks_overtake_while_responses_arrive` |
| A peer answered the request for one page with another valid page. That counted as a success, so it was never avoided. | 100 pages took 7,800 ms instead of 4,975 ms, with 1 such peer of 3. | A page must end at the requested height. `avoid_peer_that_answers_with_another_valid_page` |
| A history page's frontier was extended before its heights were checked. | A height of `u64::MAX` panicked with overflow checks. By reading, a release build wraps and refuses the page. | Heights are checked first. `refuse_page_with_frontier_of_the_greatest_height` |

The first and third have one cause: the verdict for the fetcher disagreed with what the response had
done to the state. Bit flips do not find that, because each part of the response is valid. The other
users of the fetcher were read for it; none has it.

## Suspicions that a test did not confirm

| Suspicion | Result |
|---|---|
| A member that requests every old period and height gets a share on a wrong root, for example of a period without a block. | Every share names the root of the chain, also across a halt of 400 s. `sign_only_true_statements_for_a_member_that_requests_every_subject`. It uses executed records, not backfilled ones. |
| A range of terms that is reversed, too high or spans two segments crashes a server that has no ledger, or gets wrong data. | It gets the right data or none. `serve_any_terms_range_without_a_ledger_correctly_or_not_at_all` |

## Suspicions dismissed by reading

| Suspicion | Reason |
|---|---|
| A backfilled or reconstructed record leads to a wrong share. | A share uses only the digest. The blocks tree or `f + 1` members prove its record, and the next record names its state root. Reconstruction changes neither. |
| A newcomer passes its fence in an epoch that has ended, and votes twice in the next. | After the final commit, every quorum of replies has the final block's certificate, so the fence is above every round that the epoch commits. The model check does not cover this. |
| Raising the lock at a long commit, the signed block's round or the bound on uncommitted batches breaks safety or liveness. | Each only forbids votes. Every quorum knows a certificate at or above a committed block, and an empty block is always allowed. |
| A faulty peer sets `has_conflict`. | It needs a verified commit whose hash chain misses the own committed block. |
| A leader gets a final block certified that execution refuses, so that all discard their state. | `is_switch_ready` stays true until the final block. |
| Claims stop votes or signing. | `BehindPeers` needs an honest member that is ahead, and it serves its commits. Restrictions from the age of a block or checkpoint remove neither capability. |
| An offer makes an operator discard state, or batches that only it holds. | State is replaced only by a complete, signed snapshot at or above the last vote. |
| Requests for old statements or forwarded requests exhaust an operator. | Reads are limited to 80 a second in turn, and are kept for 30 s. Forwarding has its own rate and passes admission. |

## A limit that remains

If the honest operators' clocks step together and one of them restarts, it adopts the false time.
With `f` faulty members it then convinces the others. Among 4 simulated operators, two that had
adopted the time led to a checkpoint one day ahead. [clock-steps.md](../../decisions/clock-steps.md) states this
limit. Requiring a quorum would close it, but a legitimate correction would then need twice as many
administrators, and `f` silent members could block it.

## Changed tests

| Test | Verdict |
|---|---|
| `backfill_history_with_a_third_of_peers_faulty` | Eased from 6 seeds to 4. Restored. |
| `refuse_forged_execution_records_from_every_peer` | Stricter on forgeries, but it had lost the recovery once honest peers answer. Restored. The first attempt failed, because checkpoints that no peer had are requested again only later. |
| `repair_corrupt_terms_and_history_that_no_client_reads` | It no longer damaged a backfilled segment. Restored as `repair_backfilled_segment_that_no_client_reads`. |
| `report_damage_at_every_byte_of_active_segment` | Its new branch omitted the power loss and the later appends. Added. |
| `rebuild_after_corruption_of_every_file`, `charge_execution_records_that_are_only_hashed`, the file hashes | As strict as before. |

# Second review

Another model that did not write the code made this review. It is no outside audit. It traced the
variants of `vidalia_replica::Message` through `consensus`, `peers`, `sync`, `replica`, `checkpoint`
and the transport's event loop. It read the code at f66492c, and the later changes to the clock
(fdc4ce1) and to the backfill of checkpoints (1f72b33, the last commit read). It did not read
admission, the TLS handshake, `ShareSet` or execution.

`f` members could stop signing in two ways, each together with a slow network or a clock step. Both
are fixed. It found no panic, no unbounded memory, no way to make an operator discard its state and
no wrong signature. Because it found halts, another review has to follow.

## Findings

| Finding | Evidence before the fix | Fix and test |
|---|---|---|
| On a slow network, operators complained about a late first proposal. It arrived before the complaints ended the view, so nothing was overdue then, and the timeout stopped growing. `f` members only had to be silent. | With 4 and 7 operators and constant one-way delays of 100 to 1,000 ms, 12 of 38 cases had no checkpoint in 120 s, the first at 400 ms. There, 126 views passed without a commit. | A late opening counts as a failure until a fresh commit. `sign_with_exactly_a_quorum_at_every_constant_delay` |
| After all clocks stepped back, a restarted operator took its last block as confirmation of its false time, if its outage had lasted as long as the step. With `f` faulty members it convinced the others. | After a step of 30 s, no block committed in the 15 s that were run. | Only an operator that has voted confirms its time. `confirm_no_wrong_clock_by_old_blocks_during_catch_up` |
| A backfilled final block was stored with a certificate of the next epoch. By reading, a client in the block's epoch bans the honest operator that serves it. | The log returned that certificate. | It is stored without one. `backfill_final_block_without_a_certificate_of_the_next_epoch` |

The first appeared in the control run of another experiment. Reading had dismissed it, and the
existing test of a slow network draws random delays, with which some view always times out.

## Limits that remain

[guarantees.md](../../../docs/guarantees.md#assumptions) states the first three. The numbers are from single
simulated runs that are not in the test suite. [resets-and-replays.md](../consensus/resets-and-replays.md) narrows
the first two.

| Limit | Measurement | Why it stays |
|---|---|---|
| A member that is silent to one operator for 2 s resets that operator's backoff. Its complaint and `f` faulty ones then end every view. Each pair of a faulty and an honest member can do so once. | At 400 ms, the longest time without a checkpoint was 35 s with 4 operators, 64 s with 7 and 123 s with 10, against 13 to 17 s without resets. That extrapolates to hours with 100. | Resetting only after a quorum was unreachable would let members that withhold votes keep the timeout high after an honest outage. |
| After all honest operators restart, only faulty ones hold their unordered batches, and can release them as fork evidence one at a time. | All honest lanes refused requests for 3 s after a stall of 0.6 s before the restart, and for 40 s after one of 3.2 s. | If evidence expired, a leader and its voters could disagree about a lane, and a faulty owner could frame the leader. |
| A restarted operator and `f` faulty members confirm a false time to operators whose own is unconfirmed. | By reading. | Such an operator cannot tell a false step from a correction. |
| Only operators that committed a final block hold its certificate. Without them, a client passes that block by a snapshot. | By reading. | No block names that certificate. |

## Suspicions found sound

`keep_leader_combiner_and_log_when_a_member_sends_extreme_values` sends 36 pairs of bounds as views,
heights, sequences, echoes, combiner terms and ranges, and reports of the wrong length. No operator
panics, changes its leader or combiner, rebuilds or records a gap. The rest is by reading.

| Suspicion | Reason |
|---|---|
| The cache of verified requests accepts a forged signature. | Its secretly keyed fingerprint covers the signature, and only a successful check inserts it. |
| A faulty lane suppresses a request by carrying a copy. | Only a commit drops it. The first batch defers it for at most 2 s. |
| Shared quotas let flooding lanes starve the others. | At least a quorum counts as active, and the first batch of a lane needs no quota. |
| False echoes stretch or shrink deadlines. | The excess is between 0 and `T / 5`. |
| Combiner terms overflow or bounce between two members. | A term needs an honest request, and only the member that is ahead replies. |
| False copy ids suppress messages or evade the message budget. | Ids are per sender, and each uncharged copy follows a charged original. |
| False reports or partial replies stall lane repair. | A retry asks the least asked sources, and an invalid batch bans its sender. |
| A valid signature on an altered digest makes an operator rebuild. | The signed message covers every field. |
| A chunk or manifest passes its check and then fails to load. | The signed root covers every byte. |
