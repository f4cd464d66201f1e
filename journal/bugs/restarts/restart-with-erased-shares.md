# A restart from before a resharing was applied and never signed

**Finder.** A model that tested the operator's procedures.

**Symptom.** All operators restored backups from before a resharing, and their secrets from the escrow. Every command succeeded, and no period was signed.

**Cause.** The commands knew the latest epoch only from the public files of the secrets directory, which the escrow lacks. The shares of the restored epoch were erased.

**Fix.** `endorse` refuses if all shares of the operator are of later epochs, and asks for a newer copy. Nothing irreversible then happens.

**Cost.** A member that has lost its share and holds one of a pending resharing cannot endorse either.

**Test.** `refuse_to_endorse_a_base_whose_shares_are_erased` in crates/simulator/tests/serving/restarts/erased_shares.rs.

**Open.** No restart continues from such backups; `restart_from_backups_before_a_resharing` is expected to fail. The state would have to adopt a committee and public shares that no block of it names, under a document that this later committee endorses. That is a new rule of execution and of trust, and was not attempted.
