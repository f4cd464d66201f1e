# `exclusions.public` kept the exclusion of a superseded document

**Finder.** A model that reviewed that file.

**Symptom.** In the simulator, the file kept periods that the chain signs. Its operator drops its peers' checkpoints and snapshots of them.

**Cause.** Any state with a prefix of the stored exclusions counted as an older one.

**Fix.** A state replaces them if it has reached the next exclusion's height, after a restart that is no earlier than that of the signed block.

**Test.** `remove_stored_exclusion_of_a_superseded_document`.
