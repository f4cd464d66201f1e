# Concurrent runs lost proofs from `--output`

Found by a model that tested the clerk's commands.

## Symptom

Two `transfer-file` runs with the same `--output` both exited with 0, but the list held the proofs
of only one. `import` uses the same code.

## Cause

`append_proofs` read, extended and replaced the list without a lock.

## Fix

It holds an exclusive `flock` on the list from the read to the rename, and locks again if the file
was replaced while it waited. A lock on the directory was rejected, because a running devnet or
operator holds one on its own.

## Test

`trader::keep_proofs_of_concurrent_transfer_files` in `crates/vidalia/tests/cluster`.

## Cost

Runs write a list one at a time. A read-only list is refused before a request is sent.
