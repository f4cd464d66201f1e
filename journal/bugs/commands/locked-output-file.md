# A locked `--output` blocked a write for ever

Found by a model that attacked the fixes of `--output` and Ctrl-C.

## Symptom

Under `flock proofs.json`, `transfer-file --output proofs.json` committed, printed nothing, and ignored
SIGINT and SIGTERM.

## Cause

It waited for the lock without a limit, after it had replaced the default signal handlers.

## Fix

The wait ends after 20 s. The command tries the lock before it sends a request, and exits with 2 if that
fails. A timeout after the write reports the outcome with status 4.

## Test

`exit_statuses::refuse_output_that_another_process_keeps_locked` in `crates/vidalia/tests/cluster`.

## Cost

A caller cannot hold its own `flock` on the output file.
