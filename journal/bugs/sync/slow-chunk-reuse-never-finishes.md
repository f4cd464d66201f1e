# A rebuild never ended if copying its own chunks was slow

**Finder.** A model that tested the storage.

**Symptom.** An operator with a slow disk selected one snapshot after the other, and installed none.

**Cause.** It copied all matching local chunks before it requested the first missing one. The peers had replaced the snapshot by then.

**Fix.** It finds the missing chunks from the indexes of its files, and fetches them while a job copies the others. Once they have arrived, it keeps its target whatever the peers offer. A local chunk that turns out damaged is fetched after the copy.

**Cost.** A kill during the copy can lose the chunks that were fetched meanwhile.

**Test.** `finish_rebuild_although_peers_replace_each_snapshot_while_local_chunks_are_copied` in crates/sync/tests/sync/rebuild.rs.
