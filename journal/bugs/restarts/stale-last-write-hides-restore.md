# A resharing during a rollback hid a later restore

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md). It was a regression of that
fix.

**Symptom.** Four operators returned to `d8fc6ec` and refreshed their shares. Three then restored a backup with `cp
-a` and upgraded. Three periods got two roots, and a receipt was sold twice.

**Cause.** If `last-write.public` named an earlier epoch than the signed block, all of `origin.public` was ignored.
Only a restart document replaces the guard file, and it changes only that file's creation time.

**Fix.** The exemption covers only that time.

**Test.** The fix added an assertion to `accept_file_that_an_earlier_release_has_replaced_at_a_restart`, which was not
run without it.
