# History queries on a hung disk had no timeout

**Finder.** A model that tested the fixes of the storage.

**Symptom.** While reads of sealed segments blocked, three history routes gave no response, and `status` succeeded.

**Cause.** [The timeout of reads](hung-read-reports-health.md) does not cover the threads of history queries.

**Fix.** Those threads have low priority, so a timeout of the whole query would let CPU load or a slow archive fail the health
checks of a working operator. Each disk access of the query and index threads is timed instead. While one has run for 10 s, a query
that takes over 1 s gets 503, and `reads_stalled` is set from then until the access returns.

**Cost.** Two uncontended locks for each read of those threads; not measured. A stall shows only once a client asks.

**Test.** `fail_history_query_that_waits_for_a_hung_disk` failed before the fix. Its expected-failure form blocked on a lock, which
no disk timer can see; it now opens a FIFO, and also checks the restriction and its end.
`keep_waiting_for_a_long_query_that_waits_for_no_disk` is the control.
