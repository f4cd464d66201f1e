# An unreadable manifest file prevented every start

**Finder.** A model that tested the fixes of the storage.

**Symptom.** After `bulk_directory` was set, every start failed on a manifest file with a bad sector.

**Cause.** [An earlier fix](transient-read-error-zeroes-history.md) refused to copy it with zeros, and returned the error.

**Fix.** The file stays, and each start tries to move it again.

**Cost.** After a transient error, its blocks are a gap until peers have sent them or the operator restarts.

**Test.** `keep_unreadable_manifest_until_a_later_start_can_move_it` in crates/node/src/bulk_directory.rs fails without the fix.
