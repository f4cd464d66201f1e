# Writes that were refused many times expire behind later ones

**Finder.** A model that tested the [order of waiting writes](writes-starve-under-equivocation.md) on real processes.

**Symptom.** Two of four operators paused for 15 s under 1,500 writes a second, half of the ordering rate. In three runs, 17, 28 and 223 writes
expired, although writes sent 10 s later had committed.

**Cause.** The rank sets the backoff only after a poll that finds no operator. After a refusal, the backoff grows with the write's own
failures, and the write is outside the queue meanwhile. This was read from the code, and not traced in those runs.

**Not fixed.** No fix was built. Using the rank after a refusal too would raise the calls that an overloaded operator gets from all three clients,
which needs measurements under load.

**Test.** `send_oldest_write_before_later_ones_after_many_refusals` is expected to fail.
