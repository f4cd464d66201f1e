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

A declared loss can include the block that made the switch ready. A member therefore syncs the next committee to
`successor.public` before it votes for the final block, and waits for that committee too. After a takeover, `f + 1` honest
members have that file, so the restart commits no block. The members cannot tell newcomers that are gone from a partition;
administrators remove the file once the newcomers' reports show that they have not taken over.

## Test

`sign_nothing_after_a_restart_if_the_next_committee_has_taken_over` in
`crates/simulator/tests/serving/restarts/abandoned_switches.rs`.
That file also has `sign_nothing_after_a_loss_if_the_next_committee_has_taken_over` and
`resume_after_the_loss_of_a_ready_switch_once_its_record_is_removed`.

## Model check

`crates/consensus/tests/model/restart/handover.rs` restates the rules for two disjoint committees of four, one ready switch and one document, which keeps or
loses the ready block. In its 47,022 states, the two committees never both sign. Four mutations each let them: no confirmation, confirmation by `f + 1`,
ignoring `successor.public`, and voting before that file is synced. The model does not show that the check of the ready switch is needed beside the file.

Not covered: overlapping committees, a second document or ceremony, a removed, restored or unwritable file, members on an earlier release,
periods and roots, and liveness, except that some run resumes after an abandoned commit.

## Cost

In an epoch with a restart, the old committee halts instead of signing on while a ready switch lacks a quorum of the next
one. Each change of the members waits for one more synced file.

A member that cannot [overwrite it](../membership/full-secrets-volume-blocks-switch.md) counts as faulty for that vote.
