# Ctrl-C on a bulk write printed nothing

Found by a model that tested the clerk's commands.

## Symptom

SIGINT ended `issue`, `import` and `transfer-file` without a request id or JSON, although their requests
applied. The proofs for `--output` were lost.

## Cause

Only the commands with one request handled the signal.

## Fix

From the first batch on, SIGINT or SIGTERM gives each open request an unknown outcome. The command then
reports it, saves its proofs and exits with 3. `import` stops at any unknown request of a chain; it used
to sign another chain unless that request was the first.

## Test

`bulk_writes::print_open_requests_and_save_proofs_after_a_signal` in `crates/vidalia/tests/cluster`.

## Cost

A signal during a read between two batches takes effect at the next batch, which is reported as unknown
although it was not sent.
