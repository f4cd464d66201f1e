# An unmounted escrow was written to the local disk

**Finder.** A model that compared the unit with systemd's manual.

**Symptom.** A start before the mount left an encrypted share below the mount point, which no refresh erased. `status` passed.

**Cause.** An empty directory counted as a new escrow.

**Fix.** The bulk directory's mechanism, now in `directory_marker.rs`: a marker in the directory, and a record of its path on another volume. A record without
the marker fails the escrow job. The unit starts after `remote-fs.target`. The manual names the mount point for `ReadWritePaths=`, since a missing path fails the start; no systemd instance was run.

**Cost.** A moved escrow needs its files, and a lost one the removal of `escrow-directory.public`. The first start of this release has no record yet, and needs the mount.

**Tests.** `write_nothing_below_the_mount_point` and `sign_and_fail_status_until_the_escrow_is_mounted`.
