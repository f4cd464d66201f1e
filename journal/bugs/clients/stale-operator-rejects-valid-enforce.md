# One faulty operator gave a valid enforcement a final conflict

**Finder.** A model that attacked the [dating of pledges](signing-again-after-conflict.md). It was a regression of
that fix.

**Symptom.** An operator replayed a former pledge of the receipt, and a checkpoint of that time. 13 of 88 enforcements
in the packages ended with `version_conflict`.

**Cause.** For a pledge that seemed old, the client took the highest version from that one operator, and so signed no
second request.

**Fix.** It always reads the version from `n - f` operators.

**Cost.** Those reads for every release, or 3 s without a quorum, which caused [another
bug](quorum-read-expires-old-releases.md).

**Test.** `test_release_pledge_although_operator_replays_former_one`.
