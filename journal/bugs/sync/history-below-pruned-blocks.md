# No backfill passed blocks that all had pruned

**Finder.** A model that attacked the [handover](../membership/removed-operator-hands-over-history.md) on real processes.

**Symptom.** The only member that kept history was offline until the others had pruned its next block. No newcomer ever got its blocks.

**Cause.** The backfill follows hashes down from its own state. The blocks tree does not help: a path across the gap needs the pruned leaves.

**Fix.** An operator keeps its last checkpoint and state summary when a snapshot replaces its state. That summary is a second starting point for the backfill.
The parts of a split gap inherit its deadline, and an operator with over four gaps splits none, so a faulty holder of many summaries delays no switch for ever.

**Cost.** One item in peer version 3, and a file of under 500 bytes for each installed snapshot.

**Tests.** `fetch_history_of_removed_holder_below_blocks_that_all_have_pruned` in crates/simulator/tests/history.rs fails without the fix.
`fetch_blocks_of_sole_holder_below_those_that_all_have_pruned` now gives the holder that file, and compares all 100 blocks.

## What no signature proves

A block's record has the previous state root, which only the blocks tree of a later state covers. The holder of the following blocks has
no such state, and may be faulty. `fetch_blocks_between_the_last_signed_state_and_those_that_all_have_pruned` is expected to fail.

| Blocks | Why not |
|---|---|
| After the holder's last checkpoint, about 2 s | The next checkpoint's state includes pruned blocks. A block signature proves one record, but empty blocks have none. |
| Below a gap that an earlier release has passed | It deleted the snapshots, and a checkpoint has only the hash of the summary. |
| Within an hour before a declared loss | Lost blocks can fork below the restart's base, and their checkpoints verify too. |

The first two could be verified only by executing the whole log from the genesis in a second state. That was not built. The holder keeps
`history_handover_pending` while such blocks have requests, so nobody is told to delete them.
