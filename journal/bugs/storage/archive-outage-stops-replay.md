# A replay that met an outage of the archive never resumed

**Finder.** A model that tested the [replay from the genesis](../restarts/backup-without-snapshot.md) on real processes.

**Symptom.** All operators stayed at `behind_signed_block` after their archives had returned.

**Cause.** The replay takes an unreadable block for the end of the log, and only peers supplied later ones.

**Fix.** While nothing has committed since the replay and the next block is archived, the operator reads it every 5 s, and restarts its process once that
succeeds. A replay that waits would keep an operator from the blocks of its peers.

**Test.** `repeat_replay_after_an_outage_of_the_archive`.

**Cost.** The replay starts again from the last snapshot, or from the genesis.
