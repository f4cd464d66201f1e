# A transient read error hid a checkpoint from peers until a restart

**Finder.** An untraced lead; a model that fixed the storage reproduced it on a simulated disk.

**Symptom.** After one failed read, the only holder of a checkpoint omitted it from its lists, so no backfill obtained it.

**Cause.** Only gaps among the heights were read again.

**Fix.** Each survey for a range of periods, and a handover, first rereads the checkpoints and segments of that range that have
failed. That costs up to four failed reads.

**Test.** `list_checkpoints_that_no_peer_has_again_after_a_transient_read_error` in crates/sync/tests/sync/repair/damage.rs fails
without the fix.
