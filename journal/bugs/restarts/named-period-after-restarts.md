# A client refused a period that half of the operators served

Suspected by a model that read the code, and shown by one that tested the clients.

## Symptom

After two of four operators had restarted, `prove --period` failed with `period_expired` in about 8 of 20
calls.

## Cause

A restarted operator lacks the periods before its last checkpoint. For a proof, the client accepted that
refusal from `f + 1` operators.

## Fix

`period_expired` of any read is final only once `n - f` operators lack the data. On routes that need
history, `not_found` counts the same way, because an operator that has pruned a request gives it.

## Test

`fetch_period_that_only_some_operators_keep` in `crates/client/tests/failover`.

## Cost

Such a refusal takes `n - f` calls. With over `f` operators silent, it comes at the timeout.
