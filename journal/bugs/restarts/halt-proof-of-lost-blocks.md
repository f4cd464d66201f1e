# A halt proof of lost blocks stopped an honest operator

**Finder.** The model check of [halt proofs](pruned-fork.md#model-check); a model that fixed the restart rules reproduced it in the simulator.

**Symptom.** A quorum forked from an early backup, went back to a later one, and declared the fork lost. An absent operator started
without the document, received the fork's halt proof, and showed `conflicting_chain` until its next start.

**Cause.** The proof was true, and ended catch-up, so the operator never reached the restart block that voids it.

**Fix.** After a halt proof the operator still votes, signs, serves and downloads nothing, but it fetches committed descendants of its
own blocks. It resumes when it executes a restart that excludes periods. Blocks of a fork never link to its chain. Resuming on the peers'
reports of a restart was rejected: that restart could be one of the fork.

**Cost.** If the peers have pruned those blocks, it stays halted until its next start, as it must beside a pruned fork.

**Test.** `resume_after_halt_proof_of_a_lost_fork_without_the_document` fails without the fix.

**No bug: a reset under protocol version 1.** The reset activates version 2, whose state holds the exclusion, and the blocks between the
jump and the reset are later than the proof. `ignore_halt_proof_of_a_reset_jump_under_each_protocol_version` passed before the fix too.
