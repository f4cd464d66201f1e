# `doctor` passed while the share could not be stored

**Finder.** A model that tested disk faults on real processes.

**Symptom.** With a full secrets volume during a resharing, `status` failed and `doctor` exited with 0.

**Cause.** `doctor` only read that directory, and ignored the running operator's write error.

**Fix.** It reports that error, and writes a temporary file there as it does on the other disks.

**Cost.** Nine more syncs in `doctor`.

**Test.** `fail_doctor_while_the_operator_cannot_write_its_secrets` in crates/vidalia/tests/cluster/secrets_volume.rs.
