# A slow rebuild never finished

**Finder.** docs/recovery.md listed it as a limit.

**Symptom.** If every chunk changed between snapshots, and peers replaced each snapshot before it had arrived,
the rebuild started over without end.

**Cause.** Servers kept only their two newest snapshots, and the client left one as soon as it was no longer offered.

**Fix.** A server keeps one removed file open while its chunks are read. The client stays with a snapshot that was agreed
until a quorum has denied a chunk, or nothing has arrived for 20 s. A denial by `f + 1` would not do, because an honest
peer that was not asked in time has closed the file. No message changes.

**Cost.** One more snapshot of disk space, taken only while twice its size is free. A faulty client, or a second slow one,
could occupy that file with another snapshot, which restored the old limit. A link that is slower than the log grows never
catches up.

**Test.** `finish_rebuild_although_each_snapshot_is_replaced_before_it_has_arrived` in crates/sync/tests/sync/rebuild.rs was an
expected failure before. `serve_one_removed_snapshot_while_it_is_read_and_space_is_free` checks the bounds. Neither runs real
processes.

## A second client

The server now records who reads each file, and keeps one removed file for each client, while twice their total size is free. Faulty
clients can thus hold a third of the free space, which they lose as the disk fills; only then do they restore the old limit.
`finish_slow_rebuild_while_another_client_reads_an_older_snapshot` was an expected failure.
