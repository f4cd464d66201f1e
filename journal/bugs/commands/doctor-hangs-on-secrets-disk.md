# `doctor` never ended while the secrets disk hung

**Finder.** A model that tested the operator's tools.

**Symptom.** No output within 60 s while `status` showed `secrets_stalled`.

**Cause.** Only the checks of the data and the bulk disk had a timeout.

**Fix.** The check of the secrets and the read of the known peers have it too.

**Test.** `end_doctor_while_a_read_of_the_secrets_hangs`.
