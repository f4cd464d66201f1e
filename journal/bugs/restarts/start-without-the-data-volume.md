# One start without the data volume made an intact vote log distrusted

**Finder.** A model that tested the operator's tools.

**Symptom.** Two of four operators started once on an empty mount point. On their intact disks they then stayed at `vote_log_unconfirmed`, and the registry needed a restart document.

**Cause.** The first start removed the block from the witness's last vote and marked the log as incomplete. The second no longer recognized the log.

**Fix.** `select_vote_state` takes a log of the same epoch whose last vote is at least the witnessed round: no vote was cast without it. It keeps the witness's view and the later lock.
The unit also requires the mounts of the data and the secrets.

**A flaw of that fix.** A second reader found that after a reboot the witness has round 0, so any older copy passed, under a confirmation that the administrator had given for the empty directory.
A start without a log now always leaves its state in the witness, and a log that replaces such a state of round 0 ends the confirmation (`is_vote_log_unwitnessed`). The operator then needs `f + 1` members or its administrator again.
`accept-secrets` reads no log, so a backup that is copied in after it and before the first start of that boot is still trusted.

**Rejected.** A marker, as for the bulk directory. A start on an empty data directory is the documented replacement of a disk, and must need no further step.

**Tests.** `trust_log_again_after_a_start_without_it_only_if_it_has_the_last_vote`, `sign_again_after_two_of_four_have_started_without_their_data`,
`require_new_confirmation_for_a_log_that_the_witness_has_never_seen`, and the search `check_starts_without_the_data_volume`.
