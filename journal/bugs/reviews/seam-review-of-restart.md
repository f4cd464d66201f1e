# Second whole review, starting from the restart document

A model that did not write the code made this review, as of f48ddaf. It is no outside audit.

It read the product source of `replica`, `ledger`, `governance`, `ceremony`, `dealing`, `checkpoint`, `peers`, `sync`,
`consensus`, `merkle` and `crypto` (except `stack.rs`); the log, terms and archive of `storage`; the transport, driver and
job pools of `node`; the block, batch, request, state and restart types; the restart commands; the history index and its lookups;
and the dating of title records. It did not read the disk layer, the rest of `types`, `history` and `verify`, the mirror or the HTTP server.

It found no halt, fork or key loss in a registry that has never needed a restart document. It found five defects around
that document. Each test below failed in the simulator before its fix. No other model has read the fixes. With them, the 200
schedules below seed 1,000 that end in restarts pass.

## Findings

| Finding | Result before the fix | Fix and test |
|---|---|---|
| Erasure assumes that no later state reverses a retirement, but a declared loss does. The base still had the reports of newcomers that lost blocks had retired. One faulty newcomer can keep a ceremony in that phase for `switch_deadline_ms`. | Key loss: a committee with 4 shares and a quorum of 5 took over. | An exclusion clears the reports and the agreement. `keep_group_key_if_lost_blocks_have_retired_ready_newcomers` |
| A member withholds its endorsement, so a second document supersedes the first. It then completes the first and serves it to an operator that was absent. | Fork: two honest operators had different roots at one height. | A restart block that ends a page needs the reports of `f + 1` members. Consensus accepts no relayed restart block, and servers continue pages past one. `ignore_superseded_document_that_a_withheld_endorsement_completes` |
| Signatures of lost blocks were dropped only from the restart block's height on, but lost blocks can fork below the base. The test uses two restores. By reading, a drafter can also choose an abandoned certified block as the base. | One message made its recipient discard its state. A peer can send it to all. | The signer keeps no digest from before an exclusion. It reads those from the log, where a mismatch starts no rebuild. `keep_state_despite_signature_of_lost_block_below_the_base` |
| A second clock jump that ended within an exclusion signed the 150 periods before that exclusion. No document excludes those, so they would get a second root on their date. | An unexcluded period was signed before its end. | Only the 150 periods before the new block count. `sign_no_earlier_period_when_block_time_jumps_into_an_exclusion` |
| A running operator that passed a reset by a snapshot kept the future checkpoints in memory. | It stayed at `checkpoint_in_future`. | Loading a state removes them. `forget_future_checkpoints_after_passing_a_reset_by_a_snapshot` |

A new attempt in place of cleared reports was rejected. Endorsers would erase the shares that an operator beyond a lost final
block depends on, and consensus relies on `is_switch_ready` staying true. A ready switch keeps its reports, because no block can abandon it.

Refusing an uncommitted base together with a loss was rejected, because it does not cover two restores.

## Suspicions dismissed by reading

| Suspicion | Reason |
|---|---|
| Logged outcomes restore another window or other counts across a reset. | Both paths start a period whenever it differs. The root must be a checkpoint's, and the window's first height is checked. |
| The result window keeps a block, or a request executes twice, after a reset. | The jump has evicted all earlier blocks, and the reset evicts all later ones. Earlier requests have expired, and later ones are excluded. |
| The history index or a title's order depends on block time. | Both use heights and versions. An index run of lost blocks fails its root check. |
| The search for a period's last block finds a future one. | It clamps timestamps to later restarts, and an excluded period gets no statement. |
| The jump of views causes a loop or marks leaders as failed. | The range is bounded by the committee size and skipped for a restart block. |
| A leader proposes in the view of the endorsements. | No complaint certificate admits to that view. |
| Old certificates commit a lost block at an operator that has applied the document. | Its lock is the restart's certificate, and catch-up trusts only that block's ancestors. |
| A drafter divides the endorsers by over 16 numbers for good. | Those that are behind can endorse an intermediate document. |
| A share from a lost attempt is used under a reused ceremony id. | An unreported recipient decrypts again, and a share that differs from the public one is discarded. |

## Limits that remain

All are by reading.

- An operator that runs before it has applied the document can be shown a withheld commit of an abandoned block. Without
  lost vote logs, only a final block allows that. [The limits](../../../docs/protocol/restart.md#limits) state the effect.
- An administrator who is given the endorsements of a superseded document, and has not endorsed its successor, can still apply it.
- The backfill accepts the valid checkpoints of lost periods, and an operator then serves them by period.
- The model check has neither ceremonies nor absent operators that follow a superseded document.
