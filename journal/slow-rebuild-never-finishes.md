# A slow rebuild never finishes (open)

**Finder.** docs/recovery.md lists it as a limit. A test now shows it.

**Symptom.** If every chunk changes between snapshots, and peers replace each snapshot before it has arrived,
the rebuild starts over without end.

**Cause.** Servers keep no session, and only their two newest snapshots.

**Not fixed.** No fix was attempted. A server would have to keep a snapshot for as long as a client reads it,
within a bound on the disk space that faulty clients can hold.

**Test.** `finish_rebuild_although_each_snapshot_is_replaced_before_it_has_arrived` in
crates/sync/tests/sync/rebuild.rs is expected to fail.
