# Writes that were refused many times expire behind later ones

**Finder.** A model that tested the [order of waiting writes](../consensus/writes-starve-under-equivocation.md) on real processes.

**Symptom.** Two of four operators paused for 15 s under 1,500 writes a second, half of the ordering rate. In three runs, 17, 28 and 223 writes
expired, although writes sent 10 s later had committed.

**Cause.** The rank sets the backoff only after a poll that finds no operator. After a refusal, the backoff grows with the write's own
failures, and the write is outside the queue meanwhile. This was read from the code, and not traced in those runs.

**Fix.** In all three clients, a refused write returns to the queue, and its rank sets its backoff. Later writes also
[yield the free calls](../consensus/writes-starve-under-equivocation.md#a-few-old-writes-still-expired).

**Test.** `send_oldest_write_before_later_ones_after_many_refusals`. In two reruns on real processes no write expired; the previous commit lost 0 and 23 beside them.

**Cost.** If an operator sends `Retry-After: 0`, each of the 64 oldest writes calls it every 50 ms.
