# A reboot without the data volume still makes its log distrusted

**Finder.** A model that tested [the fix for a start without that volume](start-without-the-data-volume.md).

**Symptom.** Two of four machines reboot and start on the empty mount point, and the others confirm them. With the volume mounted again, both stay at `vote_log_unconfirmed`, and only a restart document ends the halt.
The same follows such a start directly after `restart apply`. Nothing is lost.

**Cause.** The confirmation raises the witness's last round to the fence, so the intact log is below it. After `apply`, the last vote names no block, and the witness's flag wins.

**Open.** The witness would need the round of the last vote that was really cast, which changes its format and a rule of voting. That was not attempted. The systemd unit waits for the mount.

**Test.** `sign_again_after_two_of_four_have_rebooted_without_their_data` is expected to fail.

## Before the founding

A model that tested the later fixes found the same for founders that reboot after `init` and start once without the volume. No key is generated, and no restart document is possible yet.
That is a regression of 198c8280, which stores the lost state in the witness: the initial log has the same last vote, so the witness's flag wins. It is open, and no fix was tried.
Preferring any log to exactly that state should suffice, but needs the model check. `trust_initial_log_after_a_reboot_and_a_start_without_it` is expected to fail.

That model also found that a confirmation between such a start and the next one is dropped when the log returns, so administrators must repeat it. That is the intended rule, which the manual now states.
