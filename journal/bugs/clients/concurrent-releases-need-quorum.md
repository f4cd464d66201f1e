# One new receipt failed the concurrent releases of old pledges

**Finder.** A model that attacked the [dating of pledges](signing-again-after-conflict.md). It was a regression of
that fix.

**Symptom.** A JavaScript client reached 2 of 4 operators, and released 100 old pledges and one of a new part. At
least 60 of the old ones failed without effect.

**Cause.** The part did not exist in the earlier period, so the shared proof was refused. The resulting conflicts were
dated only by the change feed, which needs a quorum.

**Fix.** Without a quorum, concurrent calls use titles.

**Test.** `test_release_concurrently_without_feed`, without a quorum.
