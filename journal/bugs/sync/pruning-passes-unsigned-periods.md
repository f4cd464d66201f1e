# Pruning removed the blocks of an unsigned period

Found by a model that read the code.

## Symptom

In the simulator, the shares of one period were dropped for 400 s at operators that prune. The period was never signed.

## Cause

The scan for unsigned periods skipped it after 20 s, and let pruning pass it before the retry. The scan also took
a corrupt block for a range without unsigned periods, and scheduled no retry.

## Fix

A skipped period holds the pruning bound until a later pass finds it signed. A corrupt block is an error, which
schedules the retry.

## Test

`keep_blocks_of_a_period_whose_signing_has_timed_out` in `crates/simulator/tests/pruning.rs`;
`report_corrupt_block_instead_of_an_empty_range`.

## Cost

Pruning can pause for an hour, which is 14 GB at 30,000 transfers a second. The limit is needed because
no quorum may hold the block any more.
