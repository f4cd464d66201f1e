# Nothing checked the summary of a pruned chunk

**Finder.** A model that read the code.

**Symptom.** A wrong summary with a right checksum passed every check. Listings and the limits of splits depend on it, so
operators could have disagreed at a later request. No code that writes a wrong one is known.

**Cause.** No root covers a summary, and later snapshots reuse it.

**Fix.** The scrub of a file recomputes the summary from the verified records. A difference starts a rebuild, which summarizes
all chunks again. It cannot find a missing entry of an issue whose active receipts are all in other chunks, which would take a
scan of all receipts.

**Cost.** One more pass over each scrubbed chunk.

**Test.** `find_a_wrong_summary_that_has_the_right_checksum` found nothing.
