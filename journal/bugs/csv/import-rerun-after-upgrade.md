# The rerun of an import stopped after an upgrade

**Finder.** A model that attacked the fix for [equal parts of a
split](export-does-not-import.md#equal-parts-in-two-files), which caused the bug.

**Symptom.** `d8fc6ec` had imported an exported part. The rerun of that file exited with 1 for different content, and
issued nothing.

**Cause.** The terms now have `exported_receipt_id`, and its absence counted as a difference.

**Fix.** The field is compared only if the issued receipt has it.

**Test.** `compare_exported_id_only_if_it_was_issued`.
