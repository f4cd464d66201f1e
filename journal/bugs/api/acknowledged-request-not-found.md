# Missing history was reported as a permanent absence

**Finder.** A model that recorded clients' requests under faults.

**Symptom.** A pruning operator answered `not_found` for an acknowledged request. One that was fetching its
history answered `period_expired`, and shortly afterwards HTTP 200.

**Cause.** The lookup dropped the searched range, and only damage made a gap of the log temporary.

**Fix.** A lookup without a result is `period_expired` unless it searched from the first block. Every
`period_expired` of the history becomes `not_ready` while the history is incomplete. A repeated `POST` at a
pruning operator keeps `invalid_expiry`: it is true, and clients with a wrong clock depend on it.

A related suspicion, that `/serials?period=P` reads the latest state, is not real: the route refuses
`period`.

**Cost.** A pruning operator also answers `period_expired` for a request that is still pending.

**Test.** `tell_pruned_history_from_history_that_is_not_fetched_yet` in
crates/vidalia/tests/cluster/freshness.rs.
