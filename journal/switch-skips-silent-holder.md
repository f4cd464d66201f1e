# A switch did not wait for a holder that was silent for 5 s

**Finder.** A model that tested the operator's tools.

**Symptom.** History that a quorum lacked stopped delaying a change of the members after 5 s if its only
holder did not answer, instead of after the holder timeout.

**Cause.** A finished survey without a claim ended the deadline at once, although a member had not answered.

**Fix.** The deadline ends early only if every member has denied the blocks.

**Cost.** With a member down, such a gap delays a switch by 40 + 2f s. A holder that is away for longer is
still not awaited: it cannot be told from a faulty member, which must not block its own removal.
`require_blocks_of_sole_holder_that_is_offline_for_two_minutes` is expected to fail for that reason.

**Test.** `wait_for_sole_holder_that_restarts_within_the_holder_timeout` in
crates/sync/tests/sync/repair/deadlines.rs fails without the fix.
