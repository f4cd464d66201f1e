# After a switch, a wiped member installed a snapshot that was declared lost

**Finder.** A model that tested the core on real processes.

**Symptom.** It first reached only a holder of the lost blocks, took its snapshot, reported that root and later halted.

**Cause.** Without a state, it knew only the exclusion of `restart.public`, and only until the next switch or document.

**Fix.** The exclusions of the latest executed state are kept in `exclusions.public`, beside the key share.

**Cost.** One more file after the first loss or reset. An operator that has never executed the restart has none.

**Test.** `install_no_lost_snapshot_on_an_empty_disk_after_a_switch`.
