# A removed operator's stream seemed to omit 11 periods

**Finder.** A model that checked the records of clients on small committees.

**Symptom.** An operator was cut off for 50 s and removed meanwhile. Its open stream then skipped from one period to the 23rd after it.

**Cause.** The harness, not the product. The record has that event, the stream's last, 7 ms after the operator had loaded a
snapshot. Its next call lost the connection 553 ms later, and the log ends there: the harness stops removed operators. The backfill, which
publishes the skipped periods, polls every 2 s.

**Fix and test.** None. The run was not repeated with the operator left running.
