# An unfinished index merge stayed in the data directory

**Finder.** An untraced lead; a model that fixed the storage reproduced it in a unit test.

**Symptom.** After `bulk_directory` was set, the `.tmp` file of a running merge kept its space on the data disk for good.

**Cause.** The move skipped temporary files, and the index and the terms store clean only their own directory.

**Fix.** The move removes them. That merge starts again.

**Test.** `remove_unfinished_files_that_predate_the_bulk_directory` in crates/node/src/bulk_directory.rs fails without the fix.
