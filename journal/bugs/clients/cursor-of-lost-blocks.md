# A stored cursor skipped new changes after a declared loss

**Finder.** A model that tested the clients.

**Symptom.** A bank's cursor was at height 869 when a restart from backups continued at 101. Its tracker and `changes` returned
empty pages without an error, and never showed a new deposit.

**Cause.** A cursor is a height and an index, and a loss uses heights again. A tracker above the checkpoint asked nobody.

**Fix, in part.** In a registry whose restart has excluded periods, an operator refuses a cursor that is still above its chain after
a block from after the call. The three trackers now send such a cursor. A follower that polls within the age of the backup gets an error.

**Second fix.** Once the chain has passed the cursor, the same integer is also a valid cursor of the new chain. Trackers, `changes` and
the packages' pages now keep the period of the checkpoint at which a cursor was read, and operators answer `not_found` if a restart has
excluded that state. A restart number would not do, because a portfolio proof has none. Pages and their digests are unchanged.

The first version assumed that `d8fc6ec` ignores an unknown parameter; it answers `malformed_request`. Clients then repeat the call without
the period, which costs a round trip for each page until the operators have upgraded.

**Open.** No operator can tell the two chains' cursors apart without the period, which programs for `d8fc6ec` do not store. Not built:
refusing every such cursor after a loss, which ends those programs for good; and refusing writes until the chain has passed
the lost height, which halts the registry for the age of the backup.

**Cost.** None in plain use. A poll that another one has overtaken reads one empty page.

**Attack.** A model that tested the fix found two faults. The packages' reconciliation waited for a proof at the cursor and reported
an outage; it now sends the cursor first, and the packages' tests failed for that too. And a future `--from-height` was refused after a loss
(`accept_future_height_after_a_declared_loss`). It now goes with the current period. A future cursor without a period stays refused:
the state has no lost height, and the document's omits blocks that were
committed but not signed, so a bound from it would let a lost cursor pass.

**Test.** The finder's script now ends with that refusal, which it counts as a failed set-up.
`refuse_cursor_above_the_chain_after_a_declared_loss`, and one test of each package's tracker; all three failed before the fix.
`refuse_only_lost_cursors_by_their_period` uses the new option. `test_send_period_at_which_the_cursor_was_read` and its twin in JavaScript
failed before the second fix.
`refuse_lost_cursor_after_the_chain_has_passed_it` is the expected failure.
