# A restart shortens the window of 32 provable periods

**Finder.** A model that compared the documents' promises. It is open.

**Symptom.** A restarted operator answers `period_expired` for periods before its last checkpoint. Clients
[ask the others](named-period-after-restarts.md), so a read fails only if all have restarted since that period.

**Cause.** The views of past periods are only in memory, and a start hashes only the last state.

**Why it stays.** Replaying the last 32 periods in full would cost about 14 s more at 30,000 transfers/s (640 blocks of
21.6 ms; calculated), during which a registry that has restarted as a whole signs nothing. It would also need a snapshot
that is over 64 s old. No fix was built. The refusal is true, and no data is lost.

**Test.** `prove_each_recent_period_after_a_restart` in crates/simulator/tests/serving/halts.rs is expected to fail.
