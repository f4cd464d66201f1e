# Concurrent releases expire while they wait for a quorum

**Finder.** A model that tested the clients on real processes.

**Symptom.** A JavaScript client with `timeoutMs: 5000` reached 2 of 4 operators, and released 1,000 old pledges concurrently.
712 to 968 calls failed with "the pledge may be newer than the call". The default timeout passed.

**Cause.** A regression of 9b3fdd1. Each page waits 3 s for `fetchMaxVersions`. The first 16 calls occupy all workers, so the next page ends at 6 s,
after the timeout of its calls, and its proved versions are discarded.

**Fix.** In both packages, a call waits [three timeouts](slow-link-fails-releases.md) for its page, and the read of the quorum ends one timeout before that.

**Cost.** If no operator answers, a queued release fails later.

**Test.** "keep proved versions of concurrent releases without a quorum" in `packages/javascript/test/pledges.test.ts`.
