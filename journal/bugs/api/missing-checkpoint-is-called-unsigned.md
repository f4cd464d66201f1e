# An operator answered 404 for signed periods and committed blocks

**Finders.** A model that tested the core, and one that reran earlier scripts.

**Symptom.** A pruning operator that had rebuilt answered `not_signed` for an old period for ever. An operator that resumed
after a pause did so for 0.1 s for the periods that it had missed, and `not_found` for their blocks.

**Cause.** Both routes took a miss as absence unless a repair was running or the operator knew that it was behind.

**Fix.** A miss below the first block of the log is `period_expired`. A miss above the newest record is `not_ready` unless the
server is current, because it cannot tell a halt from its own isolation.
A model that attacked this fix found 404 for 5 s at a pruning operator that had been offline: it had fetched the missed blocks,
but backfills no checkpoints. A first attempt refused only periods before the loaded state; the test still failed.
For 32 periods after a catch-up, such an operator now answers every earlier miss with `not_ready`. Outages of over 150 periods were not tested.

**Cost.** During a halt, a poll for the next checkpoint gets 503 instead of 404.

**Test.** `call_no_period_unsigned_that_a_pruning_operator_has_missed`,
`tell_pruned_history_from_history_that_is_not_fetched_yet`, and the test of a halt in
crates/vidalia/tests/cluster/serving_state.rs.

## After the 32 periods

The first of these tests failed once on two shared cores: after 64 s of `not_ready`, the answer was `not_signed`. The fix had assumed that every missed checkpoint arrives by then.
In 23 further runs, with outages of 20 to 160 periods and pauses during the catch-up, it did not recur, so why that checkpoint did not arrive is unknown. A long outage, the first guess, is not the cause.
A miss before the last catch-up of a pruning operator is now `period_expired` after the 32 periods, also if that period was never signed.
`call_no_period_unsigned_that_ended_before_a_catch_up` tests the rule alone.
