# A bank's page had later changes of a receipt that it had released

**Finder.** A model that tested the clients.

**Symptom.** After its release, a bank was told of another bank's enforcement of that receipt, if one page had both.

**Cause.** For a change of an untracked receipt, the tracker took the signer for the holder. A release keeps the holder, and the gateway's cursor omits the receipts that are pledged to its account.

**Fix.** The release of an untracked receipt adds no record, in all three trackers.

**Test.** `track_nothing_after_the_release_of_an_unknown_receipt` in crates/verify/src/tracker.rs.
