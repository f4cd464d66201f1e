# A committed write was reported as refused

Found by two models, which tested the clients and the clerk's commands.

## Symptom

The answer to a submission was lost, and the repeated uploads stalled for 10 s. `transfer` exited with 1
and printed no request id, and `transfer-file` listed 1,000 bad rows. The receipts had moved.

## Cause

An operator answers an incomplete body with `malformed_request`. The Rust client applied that error of
the call to each request in it, and made it final once `f + 1` operators had given it.

## Fix

`malformed_request` and `too_large` are final only for a request that also fails the client's own
parse, as `invalid_signature` already was. For a well-formed request they are a failed call, so the
client tries again and finally reports an unknown outcome with the request id.

## Test

`report_unknown_if_uploads_of_a_committed_request_are_refused` in `crates/client/tests/failover`.
`report_refusal_only_if_confirmed` expected the refusal of a well-formed request, and now submits a
truncated one.

## Cost

If a proxy refuses every upload, a write ends at its timeout instead of at once.
