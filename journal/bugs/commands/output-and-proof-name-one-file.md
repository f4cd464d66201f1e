# `--output` and `--proof` with one path failed after the commit

**Finder.** A model that tested the clients.

**Symptom.** The transfer committed, and the command exited with 3.

**Cause.** Only `--proof` and `--block-proof` were compared before sending.

**Fix.** All three paths are compared, and a repetition gives exit status 2.

**Cost.** None.

**Test.** `refuse_one_file_for_two_kinds_of_proof_before_sending`.
