# Newcomers fork the registry by restoring a copy from before their first start

**Finder.** A model that tested restores on real processes.

**Symptom.** Three of four newcomers restored such copies in their first epoch. They signed again from the switch, and a receipt was sold twice.

**Cause.** The copy has the key that decrypts the first share, and no `origin.public`. It looks like a newcomer that starts late.

**Fix.** `origin.public` records the first start. A member without a signed block counts as a copy if the block from which it continues is older than that
([rule](../../measurements/restore-life-cycle-table.md)). A quorum runs before each switch, so the others can answer a late newcomer. If `init` recorded the origin instead, moving the directory before the
first start would count as a restore.

**Test.** `keep_transfer_if_newcomers_restore_copies_from_before_their_first_start`.
