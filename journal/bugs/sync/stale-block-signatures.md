# A restored data directory replaced newer block signatures

Found by a model that tested restores on real processes.

## Symptom

After a restore of `data/` from before `bulk_directory` was set, an acknowledged transfer was `pending` in a halt.

## Cause

The start moved the old signature file over the newer one of the same name.

## Fix

If both files exist, the old one only fills the empty slots of the other.

## Test

`keep_signatures_of_both_copies_after_a_restore_of_the_data_directory` in `crates/replica/src/block_signatures.rs`.

## Cost

None.
