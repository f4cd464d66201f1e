# A snapshot of lost blocks survived a restart and a rebuild

**Finder.** A model that tested the fix by which a rebuild keeps newer snapshots, which caused it.

**Symptom.** An absent operator had a snapshot above the base that lacked its terms, and no log. It applied a document with a loss, rebuilt, and halted at `conflicting_chain`.

**Cause.** `apply` looks only at snapshots that load. The rebuild repaired the terms and no longer removed that snapshot, so the operator loaded it.

**Fix.** `apply` discards every snapshot above the base that precedes the document. Its chunks stay reusable. An operator that does not apply the document still halts in that way, as with a log of lost blocks.

**Test.** `load_no_snapshot_of_lost_blocks_once_a_rebuild_has_repaired_its_terms` failed before the fix, with a differing digest.
