# A dead member delayed its replacement by an hour

**Finder.** A model that tested the fixes of the storage.

**Symptom.** With one of four members dead and two more pruning, a newcomer that had all blocks did not report ready.

**Cause.** [An earlier fix](switch-skips-silent-holder.md) made it wait for a complete history. Periods that were never signed
stay an open gap unless all members answer, or `f + 1` with the whole history.

**Fix.** That wait ends one holder timeout after the blocks are complete. Ignoring only the periods before block 1 would not do,
because each halt leaves such a gap.

**Cost.** This replacement takes 40 + 2f s. Checkpoints that only a silent member has are awaited no longer than that. Blocks that
no reachable member has still take `switch_deadline_ms`, because the silent member may hold them.

**Test.** `wait_one_holder_timeout_for_offline_member_as_a_newcomer_with_all_blocks` in
crates/sync/tests/sync/repair/deadlines.rs fails without the fix.
