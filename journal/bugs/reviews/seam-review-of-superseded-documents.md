# Third review: superseded restart documents and shared budgets

A model that did not write the code made this review, as of 330542e. It is no outside audit, and it is not a whole review.

It read c2b1a2b, 1236a2f, 5dfdd31, 10f3e4e and the limiters of e94cd78, and checked that 5fa9656 only moves lines. It also read:

| Crate | Parts |
|---|---|
| `replica` | restarts, the life cycle, execution, signing, catch-up, the signed chain, the committee file, the peer server |
| `consensus` | the engine except `batches.rs`; chain, safety, probe, progress, serving limits |
| `sync` | catch-up of blocks, the checkpoint backfill, the repair client, the serving queue |
| `governance` | `restart.rs`, `leaders.rs` |

It did not read `ceremony`, `dealing`, `checkpoint`, the rest of `governance`, the voter, leader, pacemaker and other lane
code, state sync, or the block backfill.

## Findings

Each needs a restart document. The tests of the first three failed in the simulator before their fixes, which [another model](seam-review-of-withheld-commits.md) has since read.

| Finding | Result before the fix | Fix and test |
|---|---|---|
| A member reveals its endorsement of a first document after others have endorsed a second, and one administrator applies the first. That operator endorses only descendants of its restart block. The others could not apply it, and since c2b1a2b could not fetch it from `f` or fewer holders. | Halt: no document could get a quorum without the faulty member. | Only a later restart that was reached prevents applying. A later endorsement still prevents votes and shares. `resume_without_the_member_that_divided_the_others_between_documents` |
| The `f + 1` reports that confirm a restart used each member's view. Withheld endorsements are also a view certificate, so an honest holder of lost blocks appeared to have committed the restart. | Fork: two honest operators had different blocks at one height. | `Progress` has the restart number of the committed block. `count_no_holder_of_lost_blocks_as_having_committed_a_restart` |
| The backfill stored the checkpoints of lost blocks from any member that still held them. | Operators stored roots that are not of their chain. | It stores none of `excluded_periods`, so a newcomer also lacks the future checkpoints of a reset. `backfill_no_checkpoint_of_lost_blocks` |
| A leader withholds the commit of a final block, a document abandons that block, and the leader shows the commit to an operator that has not applied the document. | Halt: that operator was in the next epoch and refused the document even with an empty disk. | **Not prevented.** With an endorser's `committee.public` it applies the document, and the key survives. `recover_operator_that_followed_the_commit_of_an_abandoned_final_block` |

For the last finding, an endorser could hold back a final block until `f + 1` members report the next epoch. That was rejected:
it does not protect absent operators, and if the document has no quorum, the members can be divided between two epochs for good.
A document that commits a certified final block in place of abandoning it needs its own design and model check.

A superseded document can still be applied, because a stopped operator cannot know that its successor has a quorum.
`replace_applied_document_with_its_complete_successor` tests the recovery.

## Suspicions dismissed

| Suspicion | Evidence |
|---|---|
| A loss and a reset in one document halt the registry, or sign a period twice on its date. | `declare_loss_and_reset_block_time_in_one_document` |
| An archive confuses the segments of lost blocks with new ones, or a restarted mirror fails after a loss or a reset. | Object keys include the content hash. Both procedures passed on real processes with one archiving operator and a new mirror. |
| A proposal delivers a superseded restart block. | By reading: no certificate admits to that block's view. |
| Faulty peers starve an honest peer's fetches. | By reading: a share is checked before the total, and only its own peer's responses are charged to it. |
| Faulty peers stop signing through evictions. | By reading: a link without charged bytes is never evicted, and exceeding the budget raises the faulty links' averages. |

## Limits that remain

All are by reading.

- Faulty links with a low average can exceed the memory budget in a burst, and so evict an honest link with large frames, which then reconnects. No test measures the delay.
- Faulty peers can request more than a link of 200 Mbit/s carries, as [the totals](../../../docs/protocol/peer-resources.md#outgoing-traffic) state.
- If lost blocks fork below the base, their checkpoints from before `excluded_periods` can still be backfilled.
- An operator with an empty disk that applies a document after endorsing a later one does not filter the snapshots of lost blocks. It abstains.
- A mirror that keeps running through a loss keeps the lost checkpoints and proofs in its caches.
