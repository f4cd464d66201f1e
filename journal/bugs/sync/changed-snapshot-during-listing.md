# A new target during the listing of the terms stalled the rebuild

**Finder.** A model that read the code.

**Symptom.** The client stayed in the phase `terms`.

**Cause.** It dropped the result of the listing with the old target, and then waited for it.

**Fix.** A new manifest repeats an unfinished listing.

**Cost.** None.

**Test.** `open_segments_after_the_manifest_has_changed_during_the_listing` in crates/sync/src/terms.rs.
