# A `chown` during a rollback halted the next upgrade

**Finder.** A model that attacked the [detection of restores](restart-during-rollback.md).

**Symptom.** All operators showed `secrets_copied`, although they had signed after the `chown`.

**Cause.** The previous release does not update `origin.public`.

**Fix.** A change of `identity.secret` does not count if it lies between the last write of `last-write.public` and the signed block's period.

**Test.** `accept_changed_identity_file_after_which_an_earlier_release_has_signed`.
