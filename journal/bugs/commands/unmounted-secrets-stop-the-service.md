# A secrets volume that mounted late left the service stopped

**Finder.** A model that tested disk faults on real processes.

**Symptom.** A node that started 3 s before its secrets volume exited with 2, after which the service unit does not
restart it. The message suggested `vidalia init`.

**Cause.** Missing secrets counted as an invalid configuration.

**Fix.** They give status 4, like an unmounted bulk directory, and the message names the mount first.

**Cost.** A node with a wrong `secrets_directory` is restarted repeatedly.

**Test.** `exit_with_4_until_the_secrets_volume_is_mounted` in crates/vidalia/tests/cluster/secrets_volume.rs.
