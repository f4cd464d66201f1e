# Failed rebuilds accumulated partial snapshots

**Finder.** A model that read the code.

**Symptom.** Each assembly that failed while it copied the local chunks left one more `.partial` file.

**Cause.** The older files were removed only after the copy had succeeded.

**Fix.** An assembly first removes all but the oldest, which has every fetched chunk.

**Cost.** None.

**Test.** `keep_at_most_two_partial_snapshots_across_failed_assemblies` in crates/ledger/tests/ledger/sync.rs
fails without the fix.
