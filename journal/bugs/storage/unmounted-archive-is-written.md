# An archive was created below its mount point

**Finder.** A model that tested storage.

**Symptom.** An operator that first used `archive_url` while its file system was not mounted uploaded segments
below the mount point and removed the local files. The mount then hid them.

**Cause.** A missing marker was accepted before the first use, and the library created the missing
directories.

**Fix.** A `file://` archive is unavailable unless its directory exists.

**Cost.** The administrator must create that directory. Scripts of earlier finds that relied on its creation
were rerun on copies that create it. An `archive_url` that is the mount point itself cannot be checked before
its first use.

**Test.** `keep_segments_local_until_new_archive_is_mounted` in crates/vidalia/tests/cluster/archive/faults.rs
fails without the fix.
