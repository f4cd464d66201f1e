# A slow clock and one faulty operator gave an old live proof in Rust

Found by a model that compared the documents.

## Symptom

With a device clock 60 s slow, a mock operator passed a proof of 60 s ago as current.

## Cause

The earliest acceptable period came from the device's clock. Only the answering operator compared it with
a correct one.

## Fix

Before a live proof, the client takes a lower bound of the time from enough operators to include an
honest one ([rule](../docs/protocol/clients.md#freshness)). The bound only ever raises the period. If the
client cannot reach enough operators within 3 s, it proceeds as before, so a client with one reachable
operator still gets proofs.

## Test

`require_current_period_although_faulty_operators_confirm_a_slow_clock` in
`crates/client/tests/failover`.

## Cost

A client that reads live proofs makes `f + 1` status calls a minute, and `n - f` with a slow clock.

## Still open

A write takes no such bound. If the first operator that it asks confirms the device's wrong clock, the
request gets a wrong expiry, honest operators refuse it, and the outcome is unknown. That answer is not
false, but a write should succeed with a wrong clock and one faulty operator. No fix was tried.
`commit_write_although_the_first_operator_confirms_a_wrong_clock` in `crates/vidalia/tests/cluster/write_races.rs`
is expected to fail with a clock that is 60 s slow. The same write commits if that operator is honest.
