# A leader's clock lead made records stale

**Finder.** A model that tested the HTTP API.

**Symptom.** With the leader's clock 480 ms ahead, an operator that resumed after a pause of 1.25 s served
the former holder up to 1,229 ms after the acknowledgment. The bound is 1 s.

**Cause.** `wait_for_recent_block` took a block's timestamp for the time of its proposal, but voters accept
a lead of 500 ms.

**Fix.** The required timestamp includes that lead. A page of changes with `has_more` is still sent at once,
so that a reader that is behind catches up as fast as before. `not_found` for a request now needs such a
block too; a disconnected operator had answered it for up to 5 s.

**Cost.** Listings, quotas and the last page of a feed take 500 ms longer. A single record waits only if the
last executed block is over 500 ms old.

**Test.** `answer_from_a_block_that_no_leader_can_have_proposed_before_the_call` and
`deny_a_request_only_from_a_recent_block` in crates/vidalia/tests/cluster/freshness.rs.
