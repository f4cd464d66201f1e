# Fourth review: withheld commits of final blocks

A model that did not write the code made this review. It is no outside audit, and it is not a whole review. No other model has read its two fixes.

It read 4d2d382 and a536501, and in `replica` the restart module except `error.rs`, the committee file, catch-up, execution and the
signed chain. Of `consensus` and `sync` it read only those commits' hunks and the block backfill. It did not read `ceremony` or `governance`.

## Findings

It found no defect in the two commits. [The model check](../../decisions/restart-document.md#model-check) now halts under the apply rule from before
4d2d382, and gives two roots if applying overwrites a later endorsement. It has no views, so it does not check a536501.

| Finding | Change |
|---|---|
| The model had the old apply rule. Its only search with two documents excluded the only period that could be signed, so no share followed a restart. | Today's rule, three more searches, and the property that the administrators can resume. |
| One administrator applies a document while the other endorsers follow the withheld commit of a final block. The simulator stayed halted, and a new document failed. The runbook covered only followers that are fewer than a third. | The runbook covers any number of followers that have signed nothing beyond the base. `recover_after_most_endorsers_followed_an_abandoned_final_block` tests the procedure, and needed no fix. |
| The runbook did not say of which committee that third was. | It requires reports from a quorum of the next committee, which shares an honest member with any quorum of signers. |
| The runbook let absent operators start without the document, which exposes them to that commit. | They apply it first. |
| An operator followed the abandoned final block, and passed the restart by a snapshot. It signed again without any restriction, while its log kept that block. The state names only restarts with an exclusion, so nothing checked this one. | The backfill halts the operator if a block that follows a restart has a stored predecessor that does not. `halt_holder_of_abandoned_block_that_passes_the_restart_by_a_snapshot` failed before the fix. |

## Two roots by three documents

A search with 2 periods, 2 blocks and 3 documents found two roots for one period. Shares name no restart, so they accumulate across documents.
The search prints no trace. This one, for honest operators A, B and C, is by reasoning, and needs data that is lost again between documents:

1. B alone signs block `y`. A and C endorse document 1, which omits `y`, and B applies it.
2. A and C endorse document 2 with base `y`. A applies it and signs `y`, which completes that signature.
3. B and C endorse document 3, which descends from document 1, and then sign another root for the period.

The first guess was that the model lacked the product's rule that votes wait for the signed block. The search failed with that rule too.
Shares now wait for a committed block after the restart block. Its voters have recorded document 2, and refuse document 3.
Refusing step 1's `apply` was rejected, because B could then never join a restart that it had missed.

`release_no_share_after_a_restart_until_a_later_block_commits` failed in the simulator before the fix. It tests the rule; only the model shows the
two roots, in `check_that_shares_of_superseded_restarts_give_no_second_root`. The search is too slow for the test suite.
With the fix, it passed once: 4,776,862 states in 153 s on a shared machine. So did 200 adversarial schedules.

## Options for the abandoned final block

**The halt is still not prevented.** The commit and the document are both valid, and an endorser cannot tell which one the others will see.

| Option | Reason for rejection |
|---|---|
| An endorser follows no commit of the old views beyond the base, or only after `f + 1` reports. | The model refutes the weaker form. One operator follows the final block before it endorses, and then refuses every document of the old epoch. The endorsers refuse its block. Today all follow it: `follow_final_block_from_one_holder_after_endorsing_a_document`. |
| `apply` accepts a document of the previous epoch. | By reading: former members could then roll an operator back, and the next committee may have signed. |
| The document commits a certified final block. | By reading: after lost vote logs, no endorser need hold that block. It would narrow the case, and needs a new encoding. |
| The operator that has applied the document deletes its data and `signed-block.public`. | It resumed in one simulator run, with a second document in the next epoch. It removes the guard against two roots, so the runbook omits it. |

## Limits that remain

- If a quorum of the next committee cannot show that it has signed nothing, no procedure reunites the operators.
- By reading: once one honest administrator has applied a superseded document, the faulty members can supply the other `f` reports.
  An operator that runs without the successor then follows it, and must move its data aside.
- By reading: the backfill finds an abandoned block only if peers still have the blocks above it, and the lowest of them is of an epoch with a restart.
  The operator runs until then, also after each start of its process.
