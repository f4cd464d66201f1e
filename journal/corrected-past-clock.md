# The registry stayed halted after past clocks were corrected

Found by a model that tested clocks on real processes.

## Symptom

Three operators of four started with clocks 1 h behind, which were corrected 3 s later. Nothing was signed until SIGUSR2.

## Cause

The correction counted as a step to ignore, and fewer than `f + 1` members had the right time.

## Fix

An unconfirmed time that is over 2 s before the last executed block is wrong, so the operator adopts a system clock that has
reached that block. A reboot would adopt it too.

## Test

`adopt_corrected_clocks_after_a_quorum_has_started_before_its_last_block` in `crates/simulator/tests/clock_steps.rs`.

## Cost

None.
