# A release soon after its pledge got a false conflict

**Finder.** A model that attacked the [dating of pledges](signing-again-after-conflict.md). It was a regression of
that fix.

**Symptom.** `release` failed with `version_conflict` although nothing else wrote: in all clients without a history
index or a reachable quorum, and in the packages also if an earlier transfer was pruned.

**Cause.** A new pledge depended on the retry, which needed `n - f` clocks and a title. The packages also read the
request before the pledge. Any failed read was reported as the rejection.

**Fix.** The packages omit that read, the change feed replaces a missing title, and `f + 1` clocks suffice.

**Test.** `release_pledge_of_the_current_period_without_a_history_index`,
`release_new_pledge_without_reaching_a_quorum` and `test_release_new_pledge_with_pruned_or_absent_title`.
