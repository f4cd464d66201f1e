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
adopted the time led to a checkpoint one day ahead. [clock-steps.md](clock-steps.md) states this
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
