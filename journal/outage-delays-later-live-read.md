# A past link outage delays a live read

**Finder.** A model that tested the clients on real processes.

**Symptom.** A client's connections failed for the first 16 s of a live read. With a correct clock, the next read took 18 s instead of 2 s for 5 of 8 clients.
With a clock 8 s fast, the first read failed for all 8.

**Cause.** A regression of f7eccca. The duration of the whole time measurement, failed attempts included, counts as the delay of the responses.
It is added to the device's clock, because the lead is first clamped to 0.

**Not fixed.** No fix was built. Untried: clamp after adding, and measure the delay from the start of each successful call.

**Test.** `test_read_with_fast_clock_after_link_outage` is expected to fail. It covers the fast clock in Python, not the delay of the next read.
