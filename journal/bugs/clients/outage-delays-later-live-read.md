# A past link outage delays a live read

**Finder.** A model that tested the clients on real processes.

**Symptom.** A client's connections failed for the first 16 s of a live read. With a correct clock, the next read took 18 s instead of 2 s for 5 of 8 clients.
With a clock 8 s fast, the first read failed for all 8.

**Cause.** A regression of f7eccca. The duration of the whole time measurement, failed attempts included, counts as the delay of the responses.
It is added to the device's clock, because the lead is first clamped to 0.

**Fix.** All three clients add the duration to the floor alone, and then take the later of that and the clock. A slow measurement serves only
reads that began within 2 s of its start. Measuring again takes no longer than waiting for its duration, so the start of each call is not needed.

**Cost.** On a link where every measurement takes over 2 s, a read that joins one late waits for the next too.

**Test.** `outages.rs` in `crates/client/tests/failover`, `test_read_with_fast_clock_after_link_outage`, `test_add_no_past_outage_to_live_read`
and their twins in JavaScript.
