# A checksum restore of the previous release's backup forks

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md). It is partly open.

**Symptom.** After an upgrade, a quorum restored with `rsync -rcp --delete`, and three periods got two roots.

**Cause.** `--delete` removes this release's records. The guard file then showed the restore neither with a restart block nor after `--inplace`.

**Fix.** A guard file with a restart block counts as original only if it was created within 3 s after `restart.public`.

**Still open: `--inplace`.** The directory then has the same bytes and times as after a late write of the previous release. Taking each late write for a
restore was the first rule, and [halted upgrades](previous-release-restart-is-copied.md).

**Test.** `detect_replaced_guard_without_records`. `detect_backup_of_an_earlier_release_that_is_restored_in_place` is expected to fail.
