# Unreadable checkpoints counted as unsigned periods

**Finder.** A model that tested storage.

**Symptom.** An operator rebuilt while the archive of its peers was unavailable. `status` exited with 0
although it had 2 or 3 of 8 sampled old checkpoints, and each peer had all 8.

**Cause.** The server omitted each checkpoint that it could not read. The client takes a short list for all
that a member has.

**Fix.** If the archive is unavailable or a read fails, the server sends no response, and the client repeats
the request. Clients of earlier releases do that too, so the messages are unchanged. A corrupt checkpoint is
still omitted, because that member no longer holds it.

**Cost.** While the archives of more than `f` members are unavailable, a backfill of checkpoints that needs
them waits, and delays the other ranges.

**Test.** `report_incomplete_history_while_archives_of_members_are_unavailable` in
crates/sync/tests/sync/repair/completeness.rs fails without the fix.
