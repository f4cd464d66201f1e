# Concurrent releases were slow, and got false conflicts

**Finder.** A model that attacked the [dating of pledges](signing-again-after-conflict.md). It was a regression of
that fix.

**Symptom.** 10,000 concurrent releases in JavaScript took 136 and 140 s instead of 3.5 s, and 2,907 and 4,051 of them
failed with `version_conflict`.

**Cause.** By reading: each call fetched and verified its own checkpoint and proofs. The queued reads then named
expired periods, and a failed read became the conflict.

**Fix.** The packages share each read, and date many pledges by one pass over the change feed.

**Cost.** In one later run, such a burst took 7.3 s.

**Test.** `test_share_reads_of_concurrent_releases`.
