# One refresh did not always revoke a stolen copy

**Finder.** A model that attacked the [replacement of decryption keys](copied-decryption-key.md).

**Symptom.** A copy of `epoch.secret` decrypted the next share after the documented refresh: if a change of members
was waiting, after ten starts with an open proposal, or if the copy followed the operator's own approval.

**Cause.** The operator replaced no key during a ceremony or with a full key ring, and only one for each proposal.

**Fix.** It also replaces the key during a ceremony and at later approvals, and a new key evicts a replaced one.

**Test.** `revoke_decryption_key_copied_while_a_change_waits_for_its_newcomer`,
`revoke_copied_decryption_key_after_many_starts_with_an_open_proposal` and
`revoke_decryption_key_copied_after_the_own_approval` were expected failures.
