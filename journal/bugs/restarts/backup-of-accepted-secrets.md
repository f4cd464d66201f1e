# A backup with an empty `origin.public` forked when it was restored

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md).

**Symptom.** A quorum accepted its moved secrets, took a backup, signed, and restored that backup. Three periods got two roots.

**Cause.** An empty `origin.public` meant "accepted", so each copy of it was accepted too. A node wrote the same file before its first share.

**Fix.** `vidalia restart accept-secrets` and the node record the present file times instead. An empty file counts as corrupt.

**Test.** `detect_copy_of_a_directory_from_before_the_first_share`; the last assertion of `detect_late_change_of_the_guard_with_and_without_a_record`.

**Two more faults.** A model that attacked this fix showed them on real processes. Before the first share, the origin had only the change time of
`identity.secret`. `rsync` skips that file, so newcomers forked; a `chown` changes it, so founders halted. By the present [rule](../../measurements/restore-life-cycle-table.md),
such an origin names its own creation time instead. `detect_restore_from_before_the_first_share_that_skips_the_identity` and
`accept_change_of_owner_before_the_first_share` show it.
