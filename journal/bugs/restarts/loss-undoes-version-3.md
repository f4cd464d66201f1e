# A committee without shares took over after a loss had undone version 3

**Finder.** A model that reviewed the [cancellation of a switch](../membership/lost-newcomers-block-governance.md).

**Symptom.** In the simulator, a restart undid the activation of version 3, a cancellation and the removal of four newcomers. They took over, although they had erased their secrets.

**Cause.** Version 2 keeps the reports of a ready switch, and its execution is released.

**Fix.** A voting rule, which changes no execution. After a restart in the epoch, a member votes for a final block only while a quorum of the recipients
reports a block since that restart. A recipient without its share and its decryption key reports height 0. Administrators can then activate version 3 and cancel again.

Rejected: never cancelling a switch that became ready under version 2 would leave such a registry without resharings if its newcomers are lost. Keeping the
shares would leave a sharing of the group key with removed operators. The rule only forbids votes, so it adds no chain to those of the model checks.

**Test.** `keep_members_if_a_loss_undoes_version_3_and_a_removal`. `switch_to_newcomers_that_decrypt_again_after_a_loss_undoes_version_3` is the control. Neither has a faulty leader.

**Model check.** `crates/consensus/tests/model/deferral.rs` restates the rule, with a Byzantine leader, a Byzantine recipient, two restarts and reordered reports.
No switch follows the erasure of over a third of the shares. It refutes four weaker rules, among them [the first version of this one](../membership/report-precedes-execution.md).
It assumes that an operator which has committed a restart block never executes a block that the restart abandons.

**After a declared loss,** a change of the members that was ready at the base needs the reports of all recipients, so no Byzantine report hides an honest erasure.
`defer_switch_until_its_cancellation_if_a_loss_restores_one_removed_newcomer` fails without that rule, and
`check_that_honest_recipients_hold_a_quorum_of_shares_after_a_declared_loss` searches it. One absent recipient then blocks every resharing until version 3 cancels the switch.

**Not fixed.** Without a loss, the state has no record of the restart's time, and nothing cancels a ready refresh, so that rule was not extended. By reading,
version 3 also needs only a quorum of new reports then. A Byzantine recipient can complete the quorum of reports, so a committee can take over in which up to a third have erased their shares.
It then needs the Byzantine shares. Only the reports of all recipients exclude that, and one absent recipient would then block every resharing under version 2.
`check_that_honest_recipients_hold_a_quorum_of_shares_after_a_restart` is expected to fail.

**Cost.** Nobody fetches blocks from such a recipient until the switch or its cancellation.
