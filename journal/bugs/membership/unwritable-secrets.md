# An unwritable secrets directory ended the process

Found by a model that tested key management on real processes.

## Symptom

With one read-only copy of the epoch secrets, an operator exited at the next resharing and after each restart.
An operator that signed from memory exited at the next switch, and lost its only copy of the share.

## Cause

Only a failed periodic repair was tolerated. Failed writes of a changed key ring, of `committee.public` and of
`signed-block.public` were fatal.

## Fix

Each of them is repeated and shown as `repair_error`, for which `status` exits with 1. Whatever needs the
write still waits for it: key registrations, readiness reports and shares. The periodic check opens both copies
for writing, so a read-only one shows before a resharing.

With only that, the operator ran on without a share after the switch: its decryption waited for a search of
quarantined files, which waits for a writable directory. It no longer does.

## Test

`keep_running_through_a_switch_while_secrets_are_unwritable` in `crates/simulator/tests/serving/secrets.rs`, and the
last three tests of `crates/ceremony/src/tests/key_files.rs`. Two older tests took the end of the process for
the sign of a failed write; they now read `repair_error`.

## Cost

The share of a past epoch stays on the disk until the directory is writable.
