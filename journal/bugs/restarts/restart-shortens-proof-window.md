# A restart shortens the window of 32 provable periods

**Finder.** A model that compared the documents' promises. It is open.

**Symptom.** A restarted operator answers `period_expired` for periods before its last checkpoint. Clients
[ask the others](named-period-after-restarts.md), so a read fails only if all have restarted since that period.

**Cause.** The views of past periods are only in memory, and a start hashes only the last state.

**Failed attempt.** `Redo::find_newest` stopped 32 checkpoints early, and the start replayed the rest in full, which creates
their views. The test below still failed, because the newest snapshot was younger than the period. Starting from the older snapshot
was not built: a load removes the later terms, so the newest snapshot would be unusable until the replay has passed it.

Four operators with 2 cores each and 2 million receipts were killed together after 64 s at 30,000 transfers/s, on one machine,
alternately with `38ccc42`, three times each:

| | `38ccc42` | Attempt |
|---|---|---|
| Start until signing | 1.9 to 2.1 s | 5.8 to 7.0 s |
| Replaced honest leaders | 0, 0, 0 | 1, 2, 1 |

The attempt thus makes a short restart exceed the deadline of 5 s for a period, and was not kept. The refusal is true, and no
data is lost.

**Test.** `prove_each_recent_period_after_a_restart` in crates/simulator/tests/serving/halts.rs is expected to fail.
