# A lost snapshot set the number of holders that it needed

**Finder.** A model that tested the [fix for newcomers](newcomer-installs-lost-snapshot.md) on real processes.

**Symptom.** Three founders declared a loss and added a fourth member. The next newcomer took a lost snapshot from one faulty member, reported
its root, and halted with `conflicting_chain` once approved.

**Cause.** A snapshot that precedes the approval needed `f + 1` holders, but `f` was that of the snapshot's own, smaller committee.

**Fix.** The committee counts as at least as large as `peers.identity_files`, also for an agreed offer. Counting all known peers would
include retired founders, and delay every newcomer of a committee that has shrunk.

**Cost.** A newcomer that lists many retired operators can wait for the first snapshot after its approval.

**Test.** `take_no_unapproved_snapshot_from_a_third_of_the_configured_peers` fails without the fix.

**Not fixed.** A newcomer that lists only some members does not know the committee's size.
`take_no_unapproved_snapshot_of_a_smaller_committee_with_one_configured_peer` is expected to fail.

**Regression, kept.** A model that attacked this fix listed nine other newcomers beside four members, and waited about 125 s for the next
snapshot. Identity files do not say who is a member. `take_unapproved_snapshot_although_many_newcomers_are_listed` is expected to fail.
