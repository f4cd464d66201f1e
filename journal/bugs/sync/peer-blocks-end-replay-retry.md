# Blocks from a peer end the retry of a replay

**Finder.** A model that attacked recent fixes on real processes. It is open.

**Symptom.** Three operators without snapshots or archives fetched 40 blocks from the fourth. They stayed at `behind_signed_block`
after their archives returned, until their processes restarted.

**Cause.** By reading, `find_unreplayed_height` requires the committed height to be the replayed one.

**Not tried.** Repeating the replay whenever the height has not changed for 5 s and the next block is archived.

**Test.** None.
