# A restart that the previous release had applied looked like restored secrets

Found by a model that attacked the guard against restored directories, on real processes.

## Symptom

After `restart apply` with release d8fc6ec, all operators of this release stayed at `secrets_copied`.

## Cause

Without `origin.public`, any `signed-block.public` that had changed long after its block counted as a copy. Earlier releases
write an old block there in a halt.

## Fix

**Undone.** Such a file counted as a copy only if `identity.secret` had changed too, or its modification time was set back. A restore of only the
differing files then forked the registry. [Both histories leave the same files](../../measurements/restore-life-cycle-table.md), so the halt stays.

## Test

`accept_late_write_of_an_earlier_release` and `accept_restart_block_that_an_earlier_release_has_just_applied` are expected to fail.
