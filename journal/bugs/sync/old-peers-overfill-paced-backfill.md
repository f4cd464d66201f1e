# Peers of the previous release send large pages to a paced backfill

**Finder.** A model that tested the [pacing of the backfill](backfill-delays-live-blocks.md) on real processes.

**Symptom.** On a link of 10 Mbit/s, a backfill from peers of `d8fc6ec` still delays the live blocks. After one other operator
of four was killed, periods were 7 to 11.5 s late.

**Cause.** Peer version 2 has no `LimitNextPage`. The number of heights in a page grows over empty blocks, and large ones can follow.

**Not fixed.** No fix was built. Without the sizes of the blocks, the client could only keep every page short, which would slow each backfill from such peers.

**Test.** `limit_page_bytes_on_a_slow_link_to_peers_of_version_2` is expected to fail.
