# History queries on a hung disk have no timeout

**Finder.** A model that tested the fixes of the storage.

**Symptom.** While reads of sealed segments blocked, three history routes gave no response, and `status` succeeded.

**Cause.** [The timeout of reads](hung-read-reports-health.md) does not cover the threads of history queries.

**Open.** No fix was built. Those threads have low priority, so the same rule could let CPU load or a slow archive fail the health
checks of a working operator. A fix must time each disk read, not the query.

**Test.** `fail_history_query_that_waits_for_a_hung_disk` in crates/node/src/history_service.rs is an expected failure.
