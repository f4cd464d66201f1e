# A newcomer that lagged at the switch could not vote

Found by the simulator, in the schedule of seed 2104522.

**Symptom.** A newcomer with an empty disk had its fence 3 s before the switch. It was still behind when the switch came, and
entered the new epoch with an incomplete vote log. A faulty member then stopped, and the registry halted.

**Cause.** The replacement of its outdated state dropped the fence. Also, only a timer compared the fence with the last
commit, and no timer runs after the final block, so catch-up could pass the fence unnoticed.

**Fix.** The fence of an operator outside the committee outlasts a rebuild. Each commit, and the block of a loaded snapshot,
is compared with it. The condition is unchanged, except that such an operator needs no certificate to lock on. The search
[`check_newcomer_fence`](../../measurements/model-check.md) found no fault in that rule.

**Test.** `vote_as_newcomer_that_passes_its_fence_with_the_final_block` and `vote_as_newcomer_that_passes_its_fence_by_a_snapshot`
each fail without one half of the fix. `confirm_vote_log_of_newcomer_only_by_a_commit_above_its_fence` has the boundary.

**Cost.** None.

**Not fixed.** A newcomer that has no fence before the switch, or passes the switch by a snapshot, still
[needs a commit of the others](../reviews/remaining-liveness-limits.md#the-late-newcomer).
