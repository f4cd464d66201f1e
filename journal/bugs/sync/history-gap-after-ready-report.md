# Newcomers skipped blocks after they had reported ready

**Finder.** A model that tested the core on real processes.

**Symptom.** A partition separated the newcomers from the old members after their reports. Afterwards a
snapshot overtook their catch-up, the switch followed, and about 4,900 of 7,700 blocks were at no member.

**Cause.** A report promises the history and counts until the switch, but a snapshot could open a new gap. The
backfill asks only current members.

**Fix.** A recipient that has the history, or has reported, catches up by blocks. It therefore has all of them
when it executes the final block, and `handover_pending` keeps the removed operators running until then.
Asking former operators was rejected at first: they are outside the fault limit, so the transport discards their large
messages.

**Cost.** Such a recipient catches up more slowly.

**Test.** `keep_history_of_newcomers_that_fall_behind_after_their_reports` in
crates/simulator/tests/serving/handover.rs fails without the fix.

## A catch-up that is slow for 20 s

The first fix still took a snapshot after 20 s of slow execution, because the peers might have pruned the blocks. The recipient now
asks them. While `f + 1` members claim the blocks, it starts no download and ends a running one.

Their claims stop counting after 60 s without any executed block: a member that has backfilled a final block lacks its certificate,
so waiting for ever could halt the recipient. A gap thus needs at most `f` holders, or peers that send a whole snapshot and no block.

`keep_history_of_newcomers_whose_catch_up_stalls_after_their_reports` lacked the heights 75 to 403 without this change.

[The handover](../membership/removed-operator-hands-over-history.md) now fills such a gap after the switch.
