# A restore of only the differing secrets forked after a rollback

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md).

**Symptom.** After a refresh under `d8fc6ec`, a quorum restored only the files that differed, by renaming them. Three
periods got two roots.

**Cause.** The creation time of the guard file was the only evidence, and [a later
epoch](stale-last-write-hides-restore.md) still exempted it.

**Fix.** A later epoch no longer does. The time is ignored only if the file is older than the block in it, which a
restored file is not.

**Test.** `detect_restore_after_a_restart_under_an_earlier_release` checks that rule after a restart document. No test
has the case of a resharing alone.
