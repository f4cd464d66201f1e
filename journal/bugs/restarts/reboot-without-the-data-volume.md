# A reboot without the data volume made its log distrusted

**Finder.** A model that tested [the fix for a start without that volume](start-without-the-data-volume.md).

**Symptom.** Two of four machines rebooted and started on the empty mount point. With the volume mounted again, both stayed at `vote_log_unconfirmed`, and only a restart document ended the halt.
The same followed such a start directly after `restart apply`, and before the founding, where it was a regression of 198c8280 and no document is possible.

**Cause.** The members' confirmation raised the witness's last round to the fence, so the intact log was below it. After `init` and `apply`, the last votes were equal, and the witness's flag won.

**Fix.** An operator computes its fence only once its vote log is complete; it cannot vote before that anyway. The witness thus keeps the round of the last real vote, and its format.
A complete log with an equal last vote that names no block clears the flag. That ends the confirmation, because a damaged log leaves the same witness, and the operator continues as after any reboot.

**Rejected.** Trusting any log with the higher of both rounds. After a damaged log and an administrator's confirmation, a backup would then vote again in forgotten rounds.

**The restart commands** ignored that a returning log ends the confirmation, so `inspect` reported a known signed height. They now apply the rule of a start.
A confirmation between the start without the volume and the next start or command is dropped, as the manual states.

**Cost.** A wiped and rebooted operator passes its two fences in turn, and shows `witness_missing` until the first. After `apply`, such a start needs a new confirmation even without a reboot.

**Tests.** These failed before the fix: `sign_again_after_two_of_four_have_rebooted_without_their_data`, `sign_after_two_of_four_have_started_without_their_data_after_a_restart`,
`found_registry_after_two_of_four_have_rebooted_without_their_data`, `trust_initial_log_after_a_reboot_and_a_start_without_it` and `report_unknown_height_for_a_log_that_the_witness_has_never_seen`.
The search `check_starts_without_the_data_volume` now has initial logs, damaged logs and votes without a block, and refutes keeping the confirmation (`ConfirmLogWithoutBlock`).
It omits the states with an incomplete log, so the later fence rests on the first test, and on real processes on `resume_unattended_once_the_data_volumes_of_two_rebooted_operators_return`.
