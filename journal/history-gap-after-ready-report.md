# Newcomers skipped blocks after they had reported ready

**Finder.** A model that tested the core on real processes.

**Symptom.** A partition separated the newcomers from the old members after their reports. Afterwards a
snapshot overtook their catch-up, the switch followed, and about 4,900 of 7,700 blocks were at no member.

**Cause.** A report promises the history and counts until the switch, but a snapshot could open a new gap. The
backfill asks only current members.

**Fix.** A recipient that has the history, or has reported, catches up by blocks. It therefore has all of them
when it executes the final block, and `handover_pending` keeps the removed operators running until then.
Asking former operators was rejected: they are outside the fault limit, so the transport discards their large
messages.

**Cost.** Such a recipient catches up more slowly. It still takes a snapshot after executing more slowly than
the round interval for 20 s, because its peers may have pruned the blocks, and can then have a gap.

**Test.** `keep_history_of_newcomers_that_fall_behind_after_their_reports` in
crates/simulator/tests/serving/handover.rs fails without the fix.
