# A newcomer could not start from the files of the backup table

Found by a model that tested the operator's tools on real processes.

## Symptom

The node exited with status 2, because its configuration named identity files that the backup lacks.

## Cause

A missing file of `peers.identity_files` was fatal, although it only helps with the first connection.

## Fix

The node skips a missing file with a warning. An unreadable or invalid one is still an error. The backup table says when to
export the files again.

## Test

`start_restored_newcomer_without_its_identity_files` in `crates/vidalia/tests/cluster/consortium/joining.rs`.

## Cost

A misspelled path is a warning instead of an error.
