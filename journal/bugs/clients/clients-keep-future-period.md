# Running clients and mirrors stayed unusable after a reset of the registry's time

**Finder.** A model that tested the operators' procedures.

**Symptom.** After a restart document had excluded future periods, their live reads timed out until that date.

**Cause.** The newest period that a client has verified is the minimum of its later reads, and never fell.

**Fix.** All three clients forget it if it ends over 30 s after both their clock and the operators' measured time. A model that attacked
the fix made a failed measurement count as well; it no longer does (`keep_known_period_if_the_time_of_the_operators_is_unknown`).

**Test.** `forget_known_period_after_the_registry_has_reset_its_time` and its twins in the packages.
