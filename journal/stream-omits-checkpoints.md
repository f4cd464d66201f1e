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

**Cost.** Periods in a stream are no longer ascending after an outage. Of a gap of more than 300 periods, a mirror reads
only the first and last 150.

**Test.** `stream_periods_that_are_signed_after_a_later_one` in crates/vidalia/tests/cluster/checkpoint_stream.rs.

**Still open.** The HTTP API promises each later checkpoint to a reader that keeps up, on a mirror too. The middle of a long gap
can be signed, as when only the mirror was cut off, and its stream omits those periods. No fix was tried.
`stream_signed_period_in_the_middle_of_a_long_gap` in crates/vidalia/tests/cluster/mirror_gap.rs is expected to fail: of a mock
operator's gap of 400 periods, the stream has the 399th and lacks the 200th.
