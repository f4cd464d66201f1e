# Newcomers fork the registry by restoring a copy from before their first start

**Finder.** A model that tested restores on real processes.

**Symptom.** Three of four newcomers restored such copies in their first epoch. They signed again from the switch, and a receipt was sold twice.

**Cause.** The copy has the key that decrypts the first share, and no `origin.public`. It looks like a newcomer that starts late.

**State.** Open; no fix was built. If `init` recorded the origin, moving the directory or changing its owner before the first start would count as a restore.

**Test.** `keep_transfer_if_newcomers_restore_copies_from_before_their_first_start` is expected to fail.
