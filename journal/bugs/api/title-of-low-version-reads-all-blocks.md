# A title page for a low version read every block of its receipt

**Finder.** A model that read the code.

**Symptom.** In a test, a page for version 2 of a receipt with 1,000 changes made 2,174 reads of the archive,
on one of the two history threads.

**Cause.** Blocks without a step of the walk counted toward no limit of the page.

**Fix.** After such a block, a binary search by version finds the next one. If that has no step either, the
version does not exist.

**Cost.** None.

**Test.** `read_few_blocks_for_title_of_a_low_or_unknown_version` in crates/history/tests/proofs.rs fails
without the fix.
