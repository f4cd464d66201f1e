# `status` passed with a lost escrow key, and failed for a node of 0.3.0

**Finder.** A model that read the fixes of the escrow.

**Symptom.** A key that was left in `secrets/` was lost with that disk. The warning to move it ended, and `status` passed with an escrow that nobody can decrypt.
Between the installation and the restart, `status` also said that the earlier node's escrow was not encrypted to the configured key.

**Cause.** A missing key file looked like one that was moved offline. Release 0.3.0 reports no key, which looked like none.

**Fix.** While the key is in the secrets, the node keeps a marker in the escrow directory. If the key has gone together with `escrow-directory.public`, it writes `secrets/escrow-*.key.lost`,
on which `status` and `doctor` fail until there is a new key. The escrow job itself continues, because an operator with a failing escrow gets no new share.
For an earlier node, the commands read the recipient from the escrow files. Skipping the check would have told an administrator to destroy a key that is still needed.

**Limits.** Deleting only the key file looks like moving it. A key that was copied offline, or moved while the node was stopped, is reported as lost with the secrets; the message names the file to remove.

**Cost.** Two more lookups of a file every 10 s.

**Tests.** `fail_status_once_the_key_is_lost_with_the_secrets` and `read_key_from_the_escrow_of_a_node_of_release_0_3_0` failed before the fix. The second serves real diagnostics without the field.
