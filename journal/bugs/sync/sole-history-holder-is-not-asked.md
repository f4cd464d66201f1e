# Clients gave up before they asked the only holder of old history

**Finder.** A model that tested the clients.

**Symptom.** With three of four operators pruning, up to a third of the lookups and titles of new clients failed.

**Cause.** A read ended once a quorum lacked the data, although one verified answer suffices.

**Fix.** All three clients ask the remaining operators for 1 s more.

**Cost.** While an operator is silent, such a refusal takes 1 s longer. A holder that needs longer than that counts as silent;
`wait_for_slow_sole_holder_of_history` is the expected failure. No fix was built. A slow holder looks like a silent operator until it answers,
so with one silent operator, every read of pruned history would take its whole timeout. That would leave no time for the feed that dates a pledge
without a title.

**Test.** `ask_sole_holder_of_history_after_a_quorum_lacks_it` and its twins in the packages.

**Later.** The wait is 4 s, for which a busy operator queues a read, and `wait_for_slow_sole_holder_of_history` passes. This only moves the threshold: a slower holder is as
silent as a crashed member, which delays each such refusal by that wait. The guarantees list the rest.
