# A test failed by chance before its first assertion

**Finder.** A run of CI.

**Symptom.** `keep_the_longer_terms_and_all_manifests_when_bulk_directory_has_copies` found no `log-manifest-000000` after its set-up.

**Cause.** By reading, the set-up killed the operator once any name began with `log-manifest-`, which a temporary file also does.

**Fix.** It waits for the final name. No assertion changed.
