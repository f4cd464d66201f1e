# A restart that the previous release had applied looked like restored secrets

Found by a model that attacked the guard against restored directories, on real processes.

## Symptom

After `restart apply` with release d8fc6ec, all operators of this release stayed at `secrets_copied`.

## Cause

Without `origin.public`, any `signed-block.public` that had changed long after its block counted as a copy. Earlier releases
write an old block there in a halt.

## Fix

Such a file counts as a copy only if `identity.secret` has changed since that block too, or if its modification time was set
back.

## Test

`accept_late_write_of_an_earlier_release` in `crates/replica/src/secrets_origin.rs`, written with the fix.

## Cost

Without `origin.public`, a copy of only that file, which does not keep its times, is not detected.
