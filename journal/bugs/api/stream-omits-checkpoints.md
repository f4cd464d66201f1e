# The checkpoint stream omitted periods after an outage

**Finder.** Two models, which tested the clients and the API.

**Symptom.** After two of four operators were paused for 8 s, the streams of an operator and a mirror lacked two or three
signed periods.

**Cause.** The newest period is signed first, and the feed held one value and dropped every earlier checkpoint. The mirror
jumped to the last ended period.

**Fix.** The replica reports each checkpoint, and streams read a queue of 256 events. The mirror reads the periods of a gap,
in eight attempts over 2 minutes.

One of 22 runs without a pause, on an overloaded machine, still found a period missing at the moment of its check. That did not
repeat, and its cause is not established. The mirror then waited 1 s before it read a gap; it now starts at once.

**Cost.** Periods in a stream are no longer ascending after an outage.

**Test.** `stream_periods_that_are_signed_after_a_later_one` in crates/vidalia/tests/cluster/checkpoint_stream.rs.

## The middle of a long gap

The first fix read only the first and last 150 periods of a gap. The middle is signed if only the mirror was cut off. The mirror now
reads it beside the ends. After a read without an answer it waits for a new checkpoint, so a second disconnection uses up no attempts.

After a halt, the mirror asks a quorum eight times for each period that was never signed, one period at a time and at most 100 a second.
`stream_signed_period_in_the_middle_of_a_long_gap` in crates/vidalia/tests/cluster/mirror_gap.rs was an expected failure before.

## An operator that was cut off

A model that tested the API found 18 periods missing from the stream of an operator after a partition of 330 s. Only the signer
published checkpoints, and it keeps 150 periods. The feed now knows its gaps exactly, and a thread publishes what the backfill has
stored in the newest four, 128 checkpoints every 2 s. An operator that prunes backfills none, so it still omits those that it lacks.
The test is `stream_each_stored_checkpoint_of_a_long_gap_once`.
