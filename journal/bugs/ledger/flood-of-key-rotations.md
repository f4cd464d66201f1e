# Other accounts could get a key rotation skipped

**Finder.** A model that reviewed the limits; another showed it on processes.

**Symptom.** After 600 rotations of other accounts in one block, the owner's rotation had no result, and the stolen key
transferred a receipt.

**Cause.** A block allowed 512 key checks, and 8 more for each lane.

**Fix.** From protocol version 5, a block also checks up to two keys for each sender that has caused no check in it. Reserving
checks for recovery keys was rejected, because the flooding accounts have those too. A deferred request would wait behind the
flood. The account's own test key is now derived once for both keys.

**Cost.** A block's key checks are bounded by its requests instead of a constant. An [earlier
measurement](../reviews/remaining-limits.md) gave 83 ms for a full block of 7,392 rotations, which needs as many senders. Version
4 keeps the old rule.

**Test.** `execute_other_rotation_after_flood_from_many_accounts` was an expected failure.
