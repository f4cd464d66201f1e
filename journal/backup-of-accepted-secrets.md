# A backup with an empty `origin.public` forked when it was restored

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md).

**Symptom.** A quorum accepted its moved secrets, took a backup, signed, and restored that backup. Three periods got two roots.

**Cause.** An empty `origin.public` meant "accepted", so each copy of it was accepted too. A node wrote the same file before its first share.

**Fix.** `vidalia restart accept-secrets` and the node record the present file times instead. An empty file counts as corrupt.

**Test.** `detect_copy_of_a_directory_from_before_the_first_share`; the last assertion of `detect_late_change_of_the_guard_with_and_without_a_record`.

**Open.** A model that attacked this fix showed two cases on real processes. No fix was built for either.

| Case | Cause | Expected failure |
|---|---|---|
| Newcomers restore a backup from before their first share with `rsync -a --delete`, and fork. | That origin has only the change time of `identity.secret`, which `rsync` skips. Untried: let `origin.public` name its own creation time. | `detect_restore_from_before_the_first_share_that_skips_the_identity` |
| A `chown` between the first start and the key generation blocks the founding. This fix caused it. | It changes that same time. | `accept_change_of_owner_before_the_first_share` |
