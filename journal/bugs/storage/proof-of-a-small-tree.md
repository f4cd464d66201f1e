# One proof made every operator rebuild

**Finder.** A model that tested the storage.

**Symptom.** After a registry had created its 32,768th receipt and pruned the first chunk, `prove --period` of an earlier period
failed, and each operator that it asked dropped its state.

**Cause.** A view of fewer than 32,768 records had pages of 16, because its chunk was incomplete. The chunk can be completed and
pruned while the view lives, and then has no node below a page of 128. The mismatch counted as corrupt memory.

**Fix.** Every view has pages of at least 128 records.

**Cost.** A proof in a small tree rehashes the changed records of 128 instead of 16.

**Test.** `prove_against_a_state_that_precedes_the_first_complete_chunk` failed with `CorruptMemory`.
