# A slow clock and one faulty operator gave an old live proof in Rust

Found by a model that compared the documents.

## Symptom

With a device clock 60 s slow, a mock operator passed a proof of 60 s ago as current.

## Cause

The earliest acceptable period came from the device's clock. Only the answering operator compared it with
a correct one.

## Fix

Before a live proof, the client takes a lower bound of the time from enough operators to include an
honest one ([rule](../../../docs/protocol/clients.md#freshness)). The bound only ever raises the period.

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

## Too few answers

The first fix read on after 3 s without a bound, so a faulty operator that alone was reachable still passed an old proof.
A device that is 60 s slow and sees the registry replayed 60 s late receives what a correct device received 60 s earlier, so
no rule refuses only the first. The documents promise a current proof, and none promises one from a single reachable operator.
All three clients now wait for the bound until their timeout, and then fail.

Tests: `accept_no_old_proof_with_a_slow_clock_if_only_faulty_operators_answer` in `crates/client/tests/failover`, and
`test_accept_no_live_proof_if_only_one_operator_answers` with its twin in JavaScript.

Cost: a client that reaches at most `f` operators gets no live proof, nor does one that reaches no quorum and whose clock is
over 200 ms slow. Proofs of a named period or after an acknowledgment still need one server. The web page's check of a file
must work offline, so without a bound it rests on the device's clock, like `vidalia verify`.

The page blamed this refusal on a missing checkpoint. It now says that the device reaches too few operators
(packages/web/test/diagnosis.test.ts).

## Delayed reports

A model that attacked this change stalled the status responses for 8 s, and 19 of 60 proofs were old: the floor was too low
by that delay. A live read now adds the duration of the measurement, also before it calls a checkpoint a future one. Tests:
`require_current_period_with_a_slow_clock_although_the_time_arrives_late`, and `test_allow_for_delay_of_reported_time` and
`test_accept_current_proof_despite_delayed_time` with their twins in JavaScript. Cost: each live proof arrives later by that duration on average, also with a correct clock.

## The page without a floor

With a slow clock and operators that answered after 3 s, the page showed an old file as green. It cannot tell that from an
offline check, so both are now amber: "show no file as current without the operators' time". Cost: no file is green offline,
or on a link where the measurement takes over 3 s.
