# The backfill filled the disk during an outage of the archive

**Finder.** A model that tested the operator's tools on real processes.

**Symptom.** An operator whose disk was smaller than the history ended about every 3 s with ENOSPC.

**Cause.** The backfill wrote without regard to free space, and a failed write is fatal.

**Fix.** A turn's write waits until four times its size is free, which is 128 MiB for a full turn.

**Cost.** With less, the history stays incomplete, and the operator logs that every 5 s.

**Test.** `pause_backfill_while_the_disk_has_no_room_for_it` in crates/sync/tests/sync/repair/damage.rs fails without the fix.
