# A restart document during a rollback looked like copied secrets

Found by a model that attacked the fixes on real processes.

## Symptom

All operators returned to the previous release, applied a restart document and upgraded again. All showed `secrets_copied`.

## Cause

That release replaces `signed-block.public` and leaves `origin.public`.

## Fix

The origin does not count if the signed block follows a later restart or epoch than the original `last-write.public`.
No backup of this release has such a block.

## Test

`accept_file_that_an_earlier_release_has_replaced_at_a_restart` in `crates/replica/src/signed_block.rs`.

## Cost

A restore while the previous release runs can go unnoticed, as it does under that release.
