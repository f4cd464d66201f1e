# Two limits of one fixed group key

A model that read the documented limits turned these into tests that are expected to fail. Neither has a fix.

**Copies of a quorum's shares sign for ever** (`revoke_copied_shares_by_a_resharing`). Those shares interpolate to the group's
secret key. A verifier knows only the public key, which must never change, and works offline. Whoever has the secret key can
therefore produce anything that a later committee can, including any statement that revokes or delegates. Only erasure prevents it.

**The key is lost with over a third of the secrets disks** (`keep_group_key_after_over_a_third_lose_their_secrets_disks`). Fewer
than a quorum of operators then have any secret. If they could recover the key from their secrets and the ledger, they could
do so at any time, because they cannot tell lost disks from a partition. Two such groups can overlap in faulty members
alone, and would sign two roots for one period. An escrow or a backup of the shares is the copy of the first limit.
