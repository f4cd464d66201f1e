# An operator that rebuilt after a partition lacked a checkpoint 10 s later

**Finder.** A sweep of 20,000 fresh seeds, in seed 73002517.

**Symptom.** Seven pruning operators had two faulty members. One honest operator was cut off for 6.3 s. After the partition it took 4.8 s to get an offer of a snapshot, and 4.4 s more to load one.
The first period whose deadline was over 10 s after the partition had ended before that, and only this operator is reported to lack its checkpoint.

**Open.** Why the offer took so long was not analyzed, and no fix was tried. The trace differs in release 0.3.0, so it is unknown whether that release has the case.

**Test.** None. Changes of flow control altered the trace of that seed, and 20,000 further seeds did not show the case. Nothing suggests that they fixed it.
