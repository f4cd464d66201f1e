# Concurrent releases for many lenders timed out

**Finder.** A model that attacked the [dating of pledges](signing-again-after-conflict.md). It was a regression of
that fix.

**Symptom.** One JavaScript client released a new pledge for each of 500 accounts on a healthy registry. After 28 s,
484 calls had failed without effect.

**Cause.** All conflicts formed one page with one timeout, which read the change feed of each account in turn.

**Fix.** The feed is used only for over 16 pledges to one lender. The others use titles.

**Test.** `test_release_concurrently_without_feed`, with a quorum.
