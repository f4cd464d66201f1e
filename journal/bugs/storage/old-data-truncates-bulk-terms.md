# A start with older data destroyed newer terms

**Finder.** A model that tested the operator's tools.

**Symptom.** Operators with a separate `bulk_directory` started once on an older copy of `data/`. That cut
their terms files, so the newest copy no longer loaded and no peer had the terms.

**Cause.** Loading a snapshot truncated the terms to its size, and relied on the log to append them again. The
genesis state and a snapshot from the peers cut them too.

**Fix.** `TermsStore::rewind` hides the later terms. An append compares with them, and truncates only at a
difference. State sync keeps the later entries of the last segment.

**Cost.** A replay reads the terms that it would have written. No format changes.

**Test.** The four tests of crates/sync/tests/sync/newer_terms.rs fail without the fix.
