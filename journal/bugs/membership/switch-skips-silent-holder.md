# A switch did not wait for a holder that was silent for 5 s

**Finder.** A model that tested the operator's tools.

**Symptom.** History that a quorum lacked stopped delaying a change of the members after 5 s if its only
holder did not answer, instead of after the holder timeout.

**Cause.** A finished survey without a claim ended the deadline at once, although a member had not answered.

**Fix.** The deadline ends early only if every member has denied the blocks.

**Cost.** With a member down, such a gap delays a switch by 40 + 2f s. A holder that is away for longer is
still not awaited: it cannot be told from a faulty member, which must not block its own removal.

**Test.** `wait_for_sole_holder_that_restarts_within_the_holder_timeout` in
crates/sync/tests/sync/repair/deadlines.rs fails without the fix.

## A holder whose archive is unmounted

A model that tested the operator's tools replaced the only holder while its archive was unmounted for 70 s. The newcomer reported
after the holder timeout, and then `status` succeeded at all members, so the README's advice led to deleting the last copy.

A newcomer can delay a switch by `switch_deadline_ms` in any case, so for that time it now reports only with a complete history.
That replaces the rule that full pages postponed its deadline. If no reachable member has some blocks, replacing
a dead member now [takes that hour](dead-member-delays-own-replacement.md). `wait_for_sole_holder_until_the_switch_deadline_as_a_newcomer` fails without the change.

## Why no deadline suffices

Take two runs in which a quorum lacks some blocks and one member is silent: in one it is honest and returns after time T, in the
other it is faulty. Before T the others see the same messages. They must remove it in the second run, at some time, and so they lose
the blocks in the first whenever T is later. A longer deadline only moves that time. Without a newcomer it stays short, because a
removal can be urgent. Members therefore [fetch from removed operators](removed-operator-hands-over-history.md) afterwards.
