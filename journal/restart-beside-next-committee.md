# The old committee signed after a restart although the next one had taken over

Found by a model that reviewed the restart rules; the documents had named it as a limit.

## Symptom

In the simulator, a leader showed the final commit only to four newcomers. The other three members applied a restart
document, and a period got two roots.

## Cause

Only the old committee endorses a document, and none of its honest members knew of the commit.

## Fix

While a change of the members is ready in an epoch with a restart, a member votes and signs only once a quorum of the next
committee reports that restart as committed. Operators that have taken over never report that.

**Still open: a declared loss that includes the block which made the switch ready.** The restarted state then does not show
that a takeover was possible. Waiting for the newcomers of lost blocks was not built: it would halt the registry for good if
they are gone, as they are in `keep_group_key_if_lost_blocks_have_retired_ready_newcomers`, and the members cannot tell that
case from a partition. The report of any newcomer still prevents the draft.

## Test

`sign_nothing_after_a_restart_if_the_next_committee_has_taken_over` in
`crates/simulator/tests/serving/restarts/abandoned_switches.rs`.
`sign_nothing_after_a_loss_if_the_next_committee_has_taken_over` is the expected failure.

## Cost

In an epoch with a restart, the old committee halts instead of signing on while a ready switch lacks a quorum of the next
one.
