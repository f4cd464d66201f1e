# `--json` printed nothing for an invalid argument

Found by a model that tested the clerk's commands.

## Symptom

`--json transfer --to ACC-42-68` exited with 2 and an empty standard output.

## Cause

`clap` ended the process before the command knew its output format.

## Fix

`parse_arguments` also prints the error as JSON if the arguments contain `--json`.

## Test

`exit_statuses::print_json_for_an_invalid_argument` in `crates/vidalia/tests/cluster`.

## Cost

None.
