# The registry stayed halted after past clocks were corrected

Found by a model that tested clocks on real processes.

## Symptom

Three operators of four started with clocks 1 h behind, which were corrected 3 s later. Nothing was signed until SIGUSR2.

## Cause

The correction counted as a step to ignore, and fewer than `f + 1` members had the right time.

## Fix

**Not fixed.** Adopting a system clock that has reached the last block, if the own unconfirmed time is before that block, was built
and ended this halt. A model that attacked it stepped those clocks a day ahead instead, and the group signed future periods.
The block refutes the old time but does not bound the new one: a right step after a day's outage gives the same inputs.
The change was undone, because future periods are worse than a halt that SIGUSR2 ends.

## Test

`adopt_corrected_clocks_after_a_quorum_has_started_before_its_last_block` in `crates/simulator/tests/clock_steps.rs` is expected to fail.
`ignore_step_to_the_future_after_a_start_with_past_clocks` keeps the attack.

## Cost

None.
