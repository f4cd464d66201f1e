# One file that could not be opened ended the operator

**Finder.** A model that tested the storage.

**Symptom.** An inaccessible snapshot or history index prevented every start. An inaccessible sealed terms file ended the process when the scrubber reached it.

**Cause.** Only log segments and retired receipts mapped such an error to corruption.

**Fix.** Terms are repaired from the peers, and the index is built again. A snapshot is skipped but not discarded, because it may be intact. A lack of descriptors or memory is no corruption. The newest terms file still prevents the start, because replacing it could remove the only copy of some terms.

**Cost.** None.

**Test.** `report_and_replace_only_a_sealed_file_that_stays_inaccessible` in crates/storage/tests/terms.rs, `skip_and_keep_a_snapshot_that_cannot_be_opened` in crates/ledger/tests/ledger/snapshots.rs, and `rebuild_run_that_cannot_be_opened` in crates/history/tests/history.rs.
