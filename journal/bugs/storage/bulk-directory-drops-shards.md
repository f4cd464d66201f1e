# A later `bulk_directory` hid sharded history

**Finder.** A model that tested storage.

**Symptom.** After an operator with a shard in its data directory set `bulk_directory`, the blocks of that
shard were missing. If all operators did so, nobody served them.

**Cause.** The log reads shards only from the bulk directory, and nothing moved them there.

**Fix.** When the log opens with two directories, it renames the segments of each shard in the data
directory to that directory itself, and then removes the manifest file. Maintenance later moves them to a
new shard. Copying whole shards was rejected: the bulk directory may already have one of the same number.

**Cost.** Up to 4,096 renames for each shard, at one start. No format changes.

**Test.** `keep_sharded_history_when_bulk_directory_is_set_later` in crates/storage/tests/log_shards.rs
fails without the fix. It also interrupts the renames with a power loss.
