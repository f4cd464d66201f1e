# A newcomer installed a snapshot that a restart had declared lost

**Finder.** A model that tested the core.

**Symptom.** A newcomer that started before its approval reported a lost root, and halted with `conflicting_chain` once approved.

**Cause.** Before the approval, only a faulty member accepted its connections. After 3 s it took that member's offer, whose
checkpoint still verifies.

**Fix.** A snapshot that does not name the operator needs `f + 1` peers. One that names it still needs only one peer, so a
newcomer waits at most until the next snapshot. Counting only the members of that snapshot failed
`sync_genesis_state_after_most_founders_have_left`.

**Limit.** A newcomer whose approval is itself among the lost blocks, or to which over `f` members and former members
offer them, can still take such a snapshot, if it reaches no `f + 1` honest members.
It then [discards it](lost-snapshot-sets-own-holder-threshold.md).

**Test.** `take_no_snapshot_of_one_peer_that_precedes_the_own_approval` in crates/sync/tests/sync/sources.rs fails without the fix.
