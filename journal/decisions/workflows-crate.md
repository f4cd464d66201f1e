# The logic of the command line is a library

## Problem

Import, export, files of transfers and the planning of bundles were parts of commands. They took
`clap` structures, printed, installed signal handlers and built JSON by hand, so a server could not
call them. Most commands also imported the operator's crate, only for its file helpers.

## Decision

`workflows` has that logic, and `system` the file and signal helpers.

| Question | Options | Choice |
|---|---|---|
| Progress, proofs for `--output`, signals | Return the proofs in the report; a channel; a trait | The trait `Observer`. A report would lose the proofs of a run that fails halfway. |
| Errors | `anyhow` with marker types, as before; an enum | `WorkflowError`. `cli` maps it to an exit status without a wildcard, so a new variant must choose one. |
| A dry run | A flag of one function; separate calls to plan and to apply | Separate calls. With one, a failed plan would already create the file of `--output`. |
| The client and the key | Owned by each workflow; borrowed | Borrowed in `Context`, so that one client serves many keys. The futures are `Send`, which `import_transfer_and_export_in_a_spawned_task` checks. |

The commands still convert each report to a `serde_json::Value`, which keeps the sorted order of keys.

## Check

43 commands, with successes, rejections and usage errors, ran against a test registry with 0.2.0 and
with this code, as text and as JSON. With hashes, heights, cursors and times masked, the output and
the exit statuses were equal.

## Limits

Some messages of `WorkflowError` and of the CSV reader name options of the command line. The checks
of `verify`, the reports of titles and requests, and the key commands are still in `vidalia`.
