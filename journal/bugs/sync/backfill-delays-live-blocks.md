# A backfill delays the live blocks on a slow link

**Finder.** A model that tested the core.

**Symptom.** On links of 10 Mbit/s, a rebuilt operator fell 2.5 s behind during its backfill. After another one was
killed, a period was 11 s late.

**Cause.** The backfill has a fixed limit of 16 MB/s, and one page of 4 MiB occupies such a link for over 3 s.

**Fix.** The client estimates its link from the fastest provider of the last minute, so one slow or faulty peer among others cannot
slow it. It requests pages of about 150 ms, and pauses for 1.5 times their transfer time.

Limiting only the heights of a page failed: on four processes at 10 Mbit/s the operator still fell over 2.5 s behind in three runs,
probably where small blocks precede large ones; the machine was overloaded too. `LimitNextPage` now also limits the bytes. In two runs the
operator was then at most 0.25 s behind, and the checkpoint lag after a kill was 0.3 s instead of 11.2 s.

**Cost.** One message of peer version 3; older peers limit only the heights. A backfill uses at most 40% of its link: by
calculation under 10 MB/s instead of 16 at 200 Mbit/s. A sole holder can send smaller pages as slowly as before.

**Test.** `leave_half_of_a_slow_link_to_live_blocks_during_a_backfill` in crates/sync/tests/sync/repair/deadlines.rs was an expected
failure. `end_only_the_next_page_at_the_limit_of_its_client` checks the server.
