# A restart document during a rollback looked like copied secrets

Found by a model that attacked the fixes on real processes.

## Symptom

All operators returned to the previous release, applied a restart document and upgraded again. All showed `secrets_copied`.

## Cause

That release replaces `signed-block.public` and leaves `origin.public`.

## Fix

The creation time of that file does not count if it lies between the last write of `last-write.public` and the period of the signed block.
A node has then written that block into the file; a restored file is younger than its block.

The first fix ignored the whole origin. A model that attacked it refreshed the shares under the previous release, and restored a quorum
with `cp -a`: three periods got two roots. The change times of `identity.secret` and of a restored guard file now count again.

The second fix still ignored the creation time after a later epoch. Another model forked the registry by restoring only the files that
differed. The third fix ignored it only after a later restart number, which left the same fork after a restart document. The
comparison of times replaces that rule.

The same restore was unnoticed where `origin.public` is missing, as in a backup of the previous release. A guard file that was created over 3 s
after its block's period now counts as restored there too, unless that block is a restart block.

The restart model has no file times and no earlier release, so it does not cover this rule.

## Test

`accept_file_that_an_earlier_release_has_replaced_at_a_restart`, `detect_restore_after_a_restart_under_an_earlier_release` and
`detect_replaced_guard_without_records` in `crates/replica/src/signed_block.rs`.

## Cost

An operator shows `secrets_copied` after a document during a rollback if its file system has
no creation times. The present [rule](../../measurements/restore-life-cycle-table.md) also detects a guard file that is overwritten in place during a rollback.
