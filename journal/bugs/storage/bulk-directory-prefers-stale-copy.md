# Setting `bulk_directory` preferred an older copy of the terms

**Finder.** A model that tested the operator's tools.

**Symptom.** An administrator copied `terms-*` to the new disk in advance. The next start with
`bulk_directory` deleted the current file and kept the copy, and no snapshot loaded.

**Cause.** The move took any file of the same name in the bulk directory for the newer one.

**Fix.** The longer terms file is kept if the other is its prefix; otherwise the start is refused. A differing
manifest file moves under a new number.

**Cost.** None.

**Test.** `keep_the_longer_terms_and_all_manifests_when_bulk_directory_has_copies` in
crates/vidalia/tests/cluster/directories.rs fails without the fix.
