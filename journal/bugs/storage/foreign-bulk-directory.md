# A foreign or unmounted bulk directory was accepted

**Finder.** Two models, which tested storage and the operator's tools. A third, reading the code, found the
unmounted directory.

**Symptom.** With the `bulk_directory` of an earlier trial, an operator overwrote that registry's terms and
served its blocks and checkpoints with HTTP 200, while `status` and `doctor` succeeded. An unmounted bulk
directory passed both checks too.

**Cause.** Only the active segment, the snapshots and the secrets were checked for their registry. Nothing
recorded that a separate bulk directory was in use.

**Fix.** A separate bulk directory gets the file `registry-id`. One without it, and a data directory that
has only old history, is identified by its execution records. The data directory gets the file
`bulk-directory`, and a start fails with status 4 while the files that it refers to are missing.
`genesis-state` runs the same checks.

**Cost.** Two new files of version 1, which earlier releases ignore. A replaced bulk disk looks like an
unmounted one, so its administrator must remove one file, which the error names. An unmarked directory whose
history is all in an unavailable archive, or that has only terms beside an empty data directory, cannot be
identified and is accepted.

**Tests.** `refuse_bulk_directory_of_another_registry` and `refuse_to_start_until_bulk_directory_is_mounted`
in crates/vidalia/tests/cluster/directories.rs fail without the fix.
