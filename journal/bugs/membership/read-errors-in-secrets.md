# Read errors in the secrets directory dropped or multiplied the share

Found by a model that tested disk faults on real processes.

## Symptom

An operator that started during 8 s of read errors stayed without its intact share, which halted the registry. A running one
wrote thousands of quarantined copies in 40 s, while `status` succeeded.

## Cause

`EIO` counts as corruption. A failed search of the quarantined files counted as complete. Each search first checked the two
copies, quarantined them again, and thereby started the next search.

## Fix

A search with a failed read is repeated at each check. Copies that are damaged again right after their rewrite are only
overwritten, and that job fails: `status` shows the error, and the next try is 10 s later.

## Test

`search_quarantined_files_again_after_a_failed_read` and `report_failing_reads_and_quarantine_each_copy_once` in
`crates/ceremony/src/tests/key_files.rs`.

## Cost

None.
