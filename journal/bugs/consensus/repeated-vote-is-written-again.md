# A repeated proposal made a voter sync its vote again

Found by a model that tested the limits on seven processes.

## Symptom

With a needed voter whose `fsync` took 200 ms, 20 to 75% of the load committed.

## Cause

The leader repeats a proposal after 250 ms. The voter wrote its unchanged vote again, with two syncs, and its next vote waited behind them. So every round caused the next repetition. A repeated `NewView` did the same.

## Fix

A message whose safety state this process has already appended waits only for that write. A state that was read at the start is written once more, because it may come from the page cache.
The second sync of a new vote stays: without it, damage to the last vote would look like a torn write.

## Test

`repeat_vote_without_a_write`, which was expected to fail, and `repeat_a_message_only_once_its_safety_state_is_durable`. The simulator checks after each power loss that the log holds the last sent vote.

## Cost

None was seen; [the measurements](../../measurements/slow-operators-on-one-machine.md) have the gain.
