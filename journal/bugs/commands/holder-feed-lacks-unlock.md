# A holder's `changes` has the lock of a deal, but not its unlock

This bug is open.

**Finder.** A model that tested the commands of clerks and traders.

**Symptom.** After a withdrawal or an expiry, `changes --account` of the seller ends with `lock`.

**Cause.** The unlock is a release by the account 4294967294, and no release names the holder. `--released-by 4294967294` lists it, and the gateway's feed and the trackers add that themselves.

**Considered.** Adding that option by default would put every unlock of the registry into each farmer's feed. Dropping the foreign ones needs the receipts that were locked at the cursor, which the command does not keep. The fix is an unlock that names its holder, which changes the derived request.

**Test.** `list_the_unlock_in_the_feed_of_the_holder`, expected to fail.
