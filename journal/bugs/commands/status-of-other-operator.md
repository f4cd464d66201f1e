# `status` reported another operator

**Finder.** A model that tested the operator's tools.

**Symptom.** Two operators on one machine had the same administrative port. `status --config` of the one that
had exited printed the diagnostics of the other, with exit status 0.

**Cause.** It did not compare the answer with the configuration. `doctor` compared only the operator id.

**Fix.** Both compare the operator id and the registry id, which the diagnostics now have.

**Cost.** `status --config` reads the genesis file.

**Test.** `refuse_status_of_another_operator_or_registry_on_the_administrative_port` in
crates/vidalia/tests/cluster/health.rs fails without the fix.
