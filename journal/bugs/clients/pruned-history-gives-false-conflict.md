# A stale version failed a valid resale on a pruned registry

**Finder.** A model that tested the clients on real processes.

**Symptom.** A buyer resold a receipt in the period of its purchase, and one operator stated the version before it. 15 of 30 such calls
ended with `version_conflict`.

**Cause.** A regression of the [rule for signing again](signing-again-after-conflict.md). It needs the time of the request before the last,
which was pruned. The packages read that request even if the last one preceded the call.

**Fix.** They read it only if the last request seems later than the call. In all three clients, a proof of the previous version before the call replaces it.

**Cost.** None.

**Test.** `sign_again_although_the_previous_request_is_pruned` covers that proof in Rust, and `test_sign_again_although_previous_request_is_pruned`
the needless read of the packages.
