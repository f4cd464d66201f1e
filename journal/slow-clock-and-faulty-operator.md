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

## Writes

One operator's `Date` or status could also confirm the wrong clock before a write. The request then got a wrong
expiry, and its outcome was unknown. Signing again after the refusal is unsafe with a fast clock, so all three
clients now measure the offset with `f + 1` operators before their first signature and after each step of the clock.
One operator only renews a measurement.

Tests: `commit_write_although_the_first_operator_confirms_a_wrong_clock` in `crates/vidalia/tests/cluster/write_races.rs`,
and `test_ignore_minority_that_confirms_wrong_clock` with its twin in JavaScript.

Cost: the first write of a client takes `f + 1` status calls and one more round trip, or 3 s more if it reaches fewer operators.

A model that tested this fix found that a measurement without any answer was repeated for each signature, so that
requests expired behind a round trip of 3 s. A failure now holds like a result: `measure_clock_once_although_no_operator_answers`.

## Still open

Without enough answers for a bound, a slow clock and a faulty operator still give an old live proof. A device that
is 60 s slow and reaches only a faulty operator, which replays the registry 60 s late, sees exactly what a correct
device saw 60 s earlier from one honest operator. Refusing the first therefore refuses the second, and one reachable
honest operator must suffice for a proof. No checkpoint signs a client's nonce, so nothing else tells them apart.
`accept_no_old_proof_with_a_slow_clock_if_only_faulty_operators_answer` in `crates/client/tests/failover` is expected to fail.
