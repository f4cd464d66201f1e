# `split` blamed decimal places for an amount in another unit

Found by a model that checked earlier fixes.

## Symptom

`split --parts 100lb` of a metric receipt said "too many decimal places".

## Cause

The conversion to the receipt's unit shared its error with the parser of amounts.

## Fix

The message names the unit of the receipt and the units that fit it.

## Test

`trader::find_request_before_and_after_result_window` in `crates/vidalia/tests/cluster`.

## Cost

None.
