# A slow sync hid acknowledged transfers from history pages

**Finder.** A model that recorded clients' requests under faults.

**Symptom.** During one `fsync` of 2 s, a receipt had version 1, but its history was complete and empty.

**Cause.** The handler waited for execution, but read the log, which is written up to 128 blocks later.

**Fix.** A page that reaches the end of the log must cover the executed height. Otherwise the query is
repeated for 4 s, and then fails with `not_ready`.

**Cost.** Such a page waits for the log writer.

**Test.** `include_acknowledged_transfer_in_history_while_the_log_is_stalled` in
crates/vidalia/tests/cluster/freshness.rs.
