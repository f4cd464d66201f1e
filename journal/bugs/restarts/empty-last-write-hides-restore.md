# A backup with an empty `last-write.public` hid its restore

**Finder.** A model that tested the [detection of restores](../../measurements/restore-life-cycle-table.md) on real processes.

**Symptom.** A quorum restored the differing files in place from a backup that followed a power loss. Three periods got two roots.

**Cause.** The modification time of `last-write.public` explained a change of the guard file although the file held no record. The restore had set that time.

**Fix.** Only an intact record explains a change; a restored one names another creation time. The start of a write therefore stores a record if there is none.
A power loss must not then make a legitimate write look like a restore, so the record is synced if the write is over 3 s after its block's period.

**Test.** `detect_each_restore_of_a_backup_with_an_empty_last_write`. The test of power losses emptied the file whatever had been synced; it now keeps the synced content.

**Cost.** Four more syncs for each such late write. A power loss in a write that starts on time and ends late leaves `secrets_copied`, as does a late write
on a volume that has no space for the record.
