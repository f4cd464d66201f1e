# A newcomer caught up too slowly from an old snapshot

**Finder.** A sweep of 20,000 fresh seeds, in the schedule 4043000180.

**Symptom.** 60 s after the faulty operators had stopped, a change of members was not complete. A rebooted member took 17 s to be confirmed. The newcomer then began to fetch the snapshot at height 1,345,
fell back to that at height 41, and had reached 1,929 of 1,980 at the deadline.

**Open.** Why it fell back was not analyzed, and no fix was tried. We do not know whether earlier commits have the case.

**Test.** `complete_a_change_of_members_on_time_with_a_newcomer_from_an_old_snapshot` is expected to fail.
