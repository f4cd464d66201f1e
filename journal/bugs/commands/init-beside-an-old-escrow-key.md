# `init` beside an old `escrow.key` made an escrow that no key decrypts

**Finder.** A model that tested the operator's tools.

**Symptom.** A repeated `init` failed on the existing file, but left a complete operator. `escrow restore` later failed.

**Cause.** `config.toml` named the new key before that key was saved.

**Fix.** The key is saved first, and removed again if no operator results. `doctor` fails if the `escrow.key` beside the configuration is not the configured key.

**Test.** `create_no_operator_beside_an_existing_key_and_no_key_without_an_operator`. The finder's script now moves each key offline before the start.
