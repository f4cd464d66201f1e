# A recorded conflict halts a quorum that has returned

**Finder.** A model that attacked recent fixes on real processes. It is open.

**Symptom.** After a fork was undone, three of four operators had one height, and one stayed at `conflicting_chain`. Storing the flag
caused this. It stays, because the operator could otherwise adopt a fork after a restart.

**Cause.** The flag ends only with a later block, for which the operator does not vote.

**Not tried.** Ending it once a quorum reports the same last block.

**Test.** `end_recorded_conflict_if_the_quorum_needs_the_own_vote` is expected to fail.
