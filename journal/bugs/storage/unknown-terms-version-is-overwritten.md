# State sync overwrote terms of an unknown format version

**Finder.** A model that tested storage.

**Symptom.** With an empty data directory, an operator replaced terms files whose valid header had version 99.

**Cause.** The salvage of a terms segment skipped the header.

**Fix.** It checks the header, and ends the process with the version error.

**Cost.** None.

**Test.** `refuse_to_salvage_segment_of_unknown_version` in crates/storage/tests/terms.rs fails without the
fix.
