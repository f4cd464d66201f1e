# A backfill delays the live blocks on a slow link (open)

**Finder.** A model that tested the core.

**Symptom.** On links of 10 Mbit/s, a rebuilt operator fell 2.5 s behind during its backfill. After another one was
killed, a period was 11 s late.

**Cause.** The backfill has a fixed limit of 16 MB/s, and one page of 4 MiB occupies such a link for over 3 s.

**Not fixed.** No fix was attempted. Pauses alone do not shorten a page. A page length that follows the latency
would let a faulty peer slow the backfill, and so a change of members, with small pages that count as full.

**Test.** `leave_half_of_a_slow_link_to_live_blocks_during_a_backfill` in crates/sync/tests/sync/repair/deadlines.rs
is expected to fail. It measures the use of the link, not the periods.
