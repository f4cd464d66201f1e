# A full disk discarded a result with status 0

Found by a model that tested the clients.

## Symptom

`holdings --json > FILE` on a full disk printed nothing and exited with 0.

## Cause

`print_result` ignored every write error, although only a closed pipe was meant.

## Fix

After any other error the result goes to standard error, and status 0 becomes 4.

## Test

`exit_statuses::exit_with_4_if_standard_output_is_full` in `crates/vidalia/tests/cluster`.

## Cost

A committed write can exit with 4, as after a failed `--output`.
