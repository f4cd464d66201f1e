# A change of members silently dropped the history of removed operators

**Finder.** Models that tested the core and the operator's tools, in three forms: a [silent sole holder](switch-skips-silent-holder.md),
[throttled buckets](../storage/throttled-bucket-loses-history.md) and [stalled newcomers](../sync/history-gap-after-ready-report.md).

**Symptom.** After the switch no member had some blocks. `status` succeeded at the members, and at the removed holders it said only
"not a member", which allows deleting their disks.

**Cause.** Every wait before a switch needs a timeout, because the holder may be faulty. After the switch, nobody asked the holder again.
The earlier fixes only made the timeouts longer.

**Fix.** The holder decides, after the switch. It reports `history_handover_pending` and offers its history until `f + 1` members that
do not prune claim each of its blocks and checkpoints. Members backfill from one offering former operator at a time, and only for gaps that
delay no switch. A false offer therefore costs what one more faulty member would, and fails nobody's `status`.

`HistoryStart` could not serve as the claim: it includes blocks that the server has not reached or will prune. A member whose
archive is unavailable claims nothing (`claim_to_retain_no_blocks_of_an_unavailable_archive`).

**Cost.** One message and two items in peer version 3. The restriction stays while at most `f` members both keep history and speak that
version. A holder that never runs again still takes its only copy with it.

**Test.** `fetch_history_of_sole_holder_that_was_offline_during_its_removal` in crates/simulator/tests/history.rs replaces
`require_blocks_of_sole_holder_that_is_offline_for_two_minutes`, which demanded the impossible wait.
`keep_history_of_newcomers_whose_catch_up_stalls_for_over_a_minute` and `keep_history_of_stalled_newcomers_if_one_member_claims_the_blocks`
were expected failures, and pass with the same steps. On five processes, three members served the blocks 3 s after a holder
that had been removed while offline was started; without the fix they still answered 404 after 25 s.

## Later findings

A model that attacked this fix found three cases. [Blocks below a pruned range](../sync/history-below-pruned-blocks.md) and
[block signatures](../sync/handover-omits-block-signatures.md) have their own files.

The holder's state ends at its removal, so it knew no later member, and those did not accept its connections. It now probes for the newest committee
until its handover ends, and [the state names it](members-forget-removed-operator.md) to later members. `finish_handover_once_members_of_a_later_change_keep_the_history` is the test.
