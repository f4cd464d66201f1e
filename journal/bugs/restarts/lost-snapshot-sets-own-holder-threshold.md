# A lost snapshot set the number of holders that it needed

**Finder.** A model that tested the [fix for newcomers](newcomer-installs-lost-snapshot.md) on real processes.

**Symptom.** Three founders declared a loss and added a fourth member. The next newcomer took a lost snapshot from one faulty member, reported
its root, and halted with `conflicting_chain` once approved.

**Cause.** A snapshot that precedes the approval needed `f + 1` holders, but `f` was that of the snapshot's own, smaller committee.

**First fix, undone.** The committee counted as at least as large as `peers.identity_files`. That did not help a newcomer that listed few members,
or whose approval was itself lost. One that listed nine other newcomers waited about 125 s for the next snapshot. No threshold works: a newcomer
that reaches only faulty peers cannot tell them from the honest members of a halted registry.

**Fix.** Lost blocks never lead to a current one. Until it has executed a current block, a newcomer reports nothing of its state and remembers no
committee. If the members contradict that state meanwhile, it discards its data and restarts its process. Marking the heights as diverged
would leave lost checkpoints, terms and index entries, and a log that is longer than the members' chain.

Only such a newcomer deletes data. One that has followed a current chain may hold the only evidence of a fork, and halts like a member.

**Cost.** `/v1/status` of a newcomer shows height 0 until it has caught up once, and during a halt it describes no committee. Faulty peers can still cost it one download.

**Tests.** `discard_lost_snapshot_of_a_smaller_committee` and `discard_snapshot_with_an_approval_that_is_declared_lost` in
crates/simulator/tests/serving/restarts/lost_snapshots.rs fail without the fix. They declare a real loss, and replace three tests of the threshold, which
only made the honest peers unreachable. `take_unapproved_snapshot_although_many_newcomers_are_listed` covers the regression.

**Open.** A lost fork can have a snapshot below the restart's base. If the members no longer serve the blocks after it, the newcomer passes the restart by
a second snapshot and halts with `conflicting_chain`. `discard_snapshot_of_a_lost_fork_that_ends_below_the_base` is expected to fail; with the blocks on offer, it passes.

**Attempt, not kept.** Discarding the data at every new exclusion, whatever its height, makes that test pass. By reading, it would also delete the history of a
member that replays its log from the genesis without `committee.public`, because that member counts as a newcomer until its own switch. That is worse than the halt.
