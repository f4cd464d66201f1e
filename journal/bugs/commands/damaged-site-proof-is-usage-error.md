# A damaged site proof was reported as a wrong option

**Finder.** A model that compared the three verifiers.

**Symptom.** For a site proof with `"leaf": null`, `verify --site` exited with 2 and asked for `--account`. The packages
said `malformed`.

**Cause.** Every document with a `leaf` that was not a site's counted as an account proof.

**Fix.** An account proof is recognized by a field of its leaf, as a site proof is.

**Test.** The case `null.json` in `crates/vidalia/tests/cluster/proofs.rs`; that command exited with 2 before the fix.
