# A holder's `changes` had the lock of a deal, but not its unlock

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** After a withdrawal or an expiry, `changes --account` of the seller ends with `lock`.

**Cause.** The unlock is a release by the account 4294967294, and no release names the holder. `--released-by 4294967294` lists it, and the gateway's feed and the trackers add that themselves.

**Fix.** From protocol version 5, each lock has its own unlock request, whose nonce is the holder's id plus 1. The feed shows that as `owner`, which every released client already counts as a named account.

**Not chosen.** A new cause does not decode in released verifiers. Adding that option by default would put every unlock of the registry into each farmer's feed. Dropping the foreign ones needs the receipts that were locked at the cursor, which the command does not keep.

**Cost.** One more derived request for each further locking holder of a deal. A holder's feed also has the unlock that precedes a commit. The `title` of 0.3.0 shows no cursors from such an unlock on, because the feed's change differs from the proved one.

**Test.** `list_the_unlock_in_the_feed_of_the_holder`, and the model of the ledger's tests.
