# A restore of `restart.public` looked like `restart apply`

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md).

**Symptom.** A quorum took a backup right after `restart apply` of `d8fc6ec`, upgraded, and later restored it with
`rsync -r --delete`. Three periods got two roots.

**Cause.** A guard file counted as original if it was created within 3 s after `restart.public`. A tool that copies in
alphabetical order does just that.

**Fix.** That exception is removed.

**Cost.** It had prevented [a halt at such an upgrade](upgrade-after-restart-apply.md).

**Test.** `detect_restore_of_a_restart_block_that_an_earlier_release_has_applied`.
