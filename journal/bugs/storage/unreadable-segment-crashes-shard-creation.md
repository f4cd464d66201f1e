# An unreadable segment caused a crash loop at the next shard

**Finder.** A model that tested the fixes of the storage.

**Symptom.** With `bulk_directory`, no archive and one bad sector, the operator exited after every snapshot once a shard was due.

**Cause.** [An earlier fix](../sync/transient-read-error-zeroes-history.md) left the segment in the data directory, but the shard listed it,
and its rename failed.

**Fix.** A shard takes only segments that are in the bulk directory.

**Cost.** One listing of that directory for each snapshot. Manifest files that the crash loop wrote are not removed; no release
has that cause.

**Test.** `create_shard_without_segment_that_stays_in_the_data_directory` in crates/storage/tests/log_shards.rs fails without the fix.
