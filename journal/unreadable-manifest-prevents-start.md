# An unreadable manifest prevents the start with a new bulk directory

**Finder.** A model that attacked the storage fixes. It is open.

**Symptom.** With an unreadable sector in a manifest file, an operator does not start once `bulk_directory` is set.

**Cause.** The move [no longer stores zeros](transient-read-error-zeroes-history.md) for what it cannot read, and fails.

**Attempt.** Leaving the file in place with a warning let the operator start. Another model then made the error transient:
the sole holder answered 404 for an acknowledged block until its next start, while `status` succeeded. That is worse, so the
change was undone. A fix must also report the history as incomplete, and retry the move.

**Test.** `start_with_a_new_bulk_directory_despite_an_unreadable_manifest` in crates/node/src/bulk_directory.rs is expected to fail.
