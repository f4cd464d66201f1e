# Old acknowledgments were unavailable in a halt

Found by a model that checked recorded client histories.

## Symptom

Two operators of four were killed 95 s after a transfer. The other two answered `pending` for its acknowledgment.

## Cause

A block's group signature stayed in memory for 90 s and was never stored, so an older one needed a new quorum of shares.

## Fix

Each operator stores the signatures in `block-signatures-*`, reads them with an old statement and after its replay, and
gives them to peers that ask. They are not in the log, whose format the previous release must still read.

## Test

`acknowledge_old_request_in_a_halt_from_one_holder` in `crates/simulator/tests/serving/halts.rs`.

## Cost

A new file format, at most 45 MB a day, and two more syncs a second in the bulk directory. A kill can lose the
last 500 ms of signatures at that operator. Blocks that were signed before the upgrade need a quorum once more.
