# A process restart made a halted operator join a fork

**Finder.** A model that read the [handling of restored backups](../../decisions/restored-backups.md).

**Symptom.** In the simulator, an intact operator halted at `conflicting_chain`, and restarted after the fork had pruned those blocks. No halt proof
arrived, as with peers of `d8fc6ec`. It then signed the fork.

**Cause.** The conflict was only in memory.

**Fix.** The data directory records the last committed block at the conflict. A later process is halted as after a halt proof: it takes no snapshot, but
fetches committed descendants, and the first one ends the halt. A flag without that end would need a command after the quorum has put back its newest disks.

**Test.** `stay_halted_after_a_process_restart_without_halt_proofs` and `end_recorded_conflict_once_the_quorum_returns_to_the_own_chain`.

**Cost.** One more format. If the quorum returns to that chain but needs this operator's vote, a restart document or the removal of the file is needed.

**Limit.** An operator that first meets a pruned fork has seen no conflict, and still depends on a peer's halt proof.
