# A proof or title got 500 while a segment was repaired

**Finder.** An untraced lead of a model that tested the operators; a model that fixed the storage reproduced it.

**Symptom.** A proof whose terms segment was corrupt got `internal` until the repair had ended. A title starts with that proof.

**Cause.** Only history queries mapped corruption to `not_ready`.

**Fix.** Proofs do too. With the fix, 10,525 titles all succeeded while log segments and archive objects were removed or damaged.

**Test.** `repair_terms_found_corrupt_while_serving` in crates/vidalia/tests/cluster/rebuild.rs accepted any 5xx. It now requires
503, and fails without the fix.
