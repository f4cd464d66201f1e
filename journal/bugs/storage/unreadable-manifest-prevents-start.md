# An unreadable manifest prevents the start with a new bulk directory

**Finder.** A model that attacked the storage fixes.

**Symptom.** With an unreadable sector in a manifest file, an operator does not start once `bulk_directory` is set.

**Cause.** The move [no longer stores zeros](../sync/transient-read-error-zeroes-history.md) for what it cannot read, and fails.

**Attempt.** Leaving the file in place with a warning let the operator start. Another model then made the error transient:
the sole holder answered 404 for an acknowledged block until its next start, while `status` succeeded. That is worse, so the
change was undone.

**Fix.** The file stays, and the log treats it like any unreadable manifest: its blocks get 503, are fetched from peers, and keep a
[handover](../membership/removed-operator-hands-over-history.md) pending. No new manifest takes its number. The check that rereads corrupt
manifests every 2 s also repeats the move.

**Cost.** As with other damage that no peer can repair, `status` succeeds while the error lasts.

**Test.** `start_with_a_new_bulk_directory_despite_an_unreadable_manifest` in crates/node/src/bulk_directory.rs and
`report_damage_until_a_manifest_in_the_data_directory_can_be_moved` in crates/storage/tests/log_archive.rs fail without the fix.
