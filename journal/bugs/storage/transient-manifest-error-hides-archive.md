# One read error hid a manifest file until a restart

**Finder.** A model that tested disk faults.

**Symptom.** After reads of a manifest file had failed for 2 s, its blocks gave 404 although the file and the
archive were intact.

**Cause.** The catalog kept an empty group for it, and nothing read the file again.

**Fix.** Each search for gaps reads such files again.

**Cost.** One read of each corrupt manifest file for each search, usually every 2 s.

**Test.** `use_manifest_again_after_a_transient_read_error` in crates/storage/tests/log_archive.rs fails if the
files are not read again.
