# A failed `--output` hid a commit

Found by a model that tested the clerk's commands.

## Symptom

With a full disk, `issue`, `import` and `transfer-file` committed, printed only the file's error and
exited with 2, the status of an invalid argument.

## Cause

The error of the save replaced the command's result, even an unknown outcome, and every `FileError` had
status 2.

## Fix

`import` and `transfer-file` print their report with an `error` and exit with 4, or with 3 if an outcome
is unknown. `issue` names the request and its outcome, as `transfer` does.

## Test

`bulk_writes::print_result_and_exit_with_4_if_proofs_cannot_be_saved` in `crates/vidalia/tests/cluster`.

## Cost

None.
