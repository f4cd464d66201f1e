# `request --output` exited with 1 for a committed request

Found by a model that tested the clients.

## Symptom

After the operators had pruned the block, `request --output` exited with 1, the status of a rejection or
an expiry. Without `--output` it said `committed`.

## Cause

The command looked up the outcome only after `not_found`. Any other refusal of the proof, such as
`period_expired` or `disabled`, became its exit status.

## Fix

Every refusal of the proof leads to the lookup. If the request executed, the command prints the outcome
and exits with 3, as a failed `--proof` does.

## Test

`write_outcomes::report_outcome_of_request_whose_proof_no_operator_keeps` in
`crates/vidalia/tests/cluster`.

## Cost

None.
