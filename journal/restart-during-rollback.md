# A restart document during a rollback looked like copied secrets

Found by a model that attacked the fixes on real processes.

## Symptom

All operators returned to the previous release, applied a restart document and upgraded again. All showed `secrets_copied`.

## Cause

That release replaces `signed-block.public` and leaves `origin.public`.

## Fix

The creation time of that file does not count if the signed block follows a later restart than the original `last-write.public`.
No backup of this release has such a block.

The first fix ignored the whole origin. A model that attacked it refreshed the shares under the previous release, and restored a quorum
with `cp -a`: three periods got two roots. The change times of `identity.secret` and of a restored guard file now count again.

The second fix still ignored the creation time after a later epoch. Another model forked the registry by restoring only the files that
differed. A switch replaces no file, so only a later restart number counts now.

The restart model has no file times and no earlier release, so it does not cover this rule.

## Test

`accept_file_that_an_earlier_release_has_replaced_at_a_restart` in `crates/replica/src/signed_block.rs`.

## Cost

A restore while the previous release runs can go unnoticed, as it does under that release. So can a restore of a backup
from after such a restart document which neither changes `identity.secret` nor sets a modification time.
