# A stored cursor skipped new changes after a declared loss

**Finder.** A model that tested the clients.

**Symptom.** A bank's cursor was at height 869 when a restart from backups continued at 101. Its tracker and `changes` returned
empty pages without an error, and never showed a new deposit.

**Cause.** A cursor is a height and an index, and a loss uses heights again. A tracker above the checkpoint asked nobody.

**Fix, in part.** In a registry whose restart has excluded periods, an operator refuses a cursor that is still above its chain after
a block from after the call. The three trackers now send such a cursor. A follower that polls within the age of the backup gets an error.

**Open.** Once the chain has passed the cursor, the same integer is also a valid cursor of the new chain, which released clients
compute from a portfolio's height. No operator can tell the two calls apart. Not built: a restart number in the cursor, which
changes every client and stored cursor and exceeds the 53 bits of a JSON number; and refusing writes until the chain has passed
the lost height, which halts the registry for the age of the backup.

**Cost.** None in plain use. A poll that another one has overtaken reads one empty page.

**Attack.** A model that tested the fix found two faults. The packages' reconciliation waited for a proof at the cursor and reported
an outage; it now sends the cursor first, and the packages' tests failed for that too. And a future `--from-height` is refused after a loss
(`accept_future_height_after_a_declared_loss`). That stays: the state has no lost height, and the document's omits blocks that were
committed but not signed, so a bound from it would let a lost cursor pass.

**Test.** The finder's script now ends with that refusal, which it counts as a failed set-up.
`refuse_cursor_above_the_chain_after_a_declared_loss`, and one test of each package's tracker; all three failed before the fix.
`refuse_lost_cursor_after_the_chain_has_passed_it` is the expected failure.
