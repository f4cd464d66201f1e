# An executed request was never acknowledged under pruning

Found by earlier simulator runs, whose check then exempted the case.

## Symptom

After a signing outage, an operator that prunes and had started from a later snapshot was needed for the quorum. The
blocks and periods of the outage stayed unsigned for ever.

## Cause

Such an operator fetched nothing below its snapshot, and the holders pruned the blocks 60 s after the outage even
while a client was waiting.

## Fix

A request for a statement that it lacks makes the operator backfill below its oldest block, and a request for an
unsigned block makes the holders keep it. Any member can send such requests, so both end 10 minutes after the
start, the state sync or the outage. The simulator's exemption is removed.

## Test

`sign_outage_with_a_pruning_operator_that_was_rebuilt_after_it` in `crates/simulator/tests/serving/signing_outage.rs`.

## Cost

In those 10 minutes, one member can make an operator that prunes keep its blocks and fetch up to 16 MB/s from
peers that keep more.
