# One damaged chunk in the only copy of old terms blocks wiped operators

**Finder.** A model that read [the rule that a rebuild needs all terms](successive-wipes-lose-old-terms.md).

**Symptom.** Three of four operators are wiped, and one bit flips in the old terms of the fourth. The three stay at `terms_incomplete`, so nothing is signed and no restart can be drafted.

**Cause.** No operator can supply that chunk, and a rebuild ends only with all of them.

**Open.** All `n` copies are lost, which is beyond the fault limit, and the terms themselves cannot be recovered. Voting without the chunk after a timeout would bring the earlier bug back:
an absent holder looks the same. A remedy needs a quorum's declaration of lost terms in the restart document, a segment file with holes and a new answer for those receipts. It was not attempted.
Sealed segments never change, so any backup of that file ends the halt.

**Test.** `resume_although_the_only_copy_of_old_terms_has_a_damaged_chunk` is expected to fail.
