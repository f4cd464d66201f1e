# A start during an archive outage lost the disk reserve

**Finder.** A model that tested storage.

**Symptom.** On a full disk, starts during an outage of the archive left `reserved-space.tmp` in place of the
reserve. All later starts failed, although the archive had returned.

**Cause.** Each start removed the reserve before it knew that the archive answered, and nothing removed the
temporary file of a failed rewrite.

**Fix.** The reserve is removed only after an upload has succeeded and its manifest file could not be written.
The temporary file goes with it.

**Cost.** One upload is repeated.

**Test.** `start_on_full_disk_after_outage_of_archive` in crates/vidalia/tests/cluster/archive/full_disk.rs
fails without the fix. It needs user namespaces.
