# A slow archive delayed all requests of peers

**Finder.** archive.md records it, from reading.

**Symptom.** Two slow reads of archived history kept a server from sending local blocks, snapshots and claims.

**Cause.** All of them shared as few as two running requests, and the threads that also read old statements.

**Fix.** Requests that may read the archive have their own queue and threads. They share the byte rate of the other
queue.

**Cost.** Two to eight more threads. Archived history itself still arrives only as fast as the quickest archive
answers.

**Test.** `serve_local_data_while_reads_of_the_archive_are_running` in crates/replica/src/peer_server.rs fails
without the fix.
