# A delayed status gave an old live proof

**Finder.** A model that attacked the [fixes for wrong clocks](slow-clock-and-faulty-operator.md).

**Symptom.** The device's clock was 60 s slow, one operator lied, and the status responses stalled for 8 s. In 19 of
60 reads, the three clients named the seller after an acknowledged transfer.

**Cause.** The time floor was too low by the delay of those responses.

**Fix.** A live read adds the duration of the measurement.

**Cost.** Live proofs arrive later by that duration, which caused [a delay after
outages](outage-delays-later-live-read.md).

**Test.** `require_current_period_with_a_slow_clock_although_the_time_arrives_late`, and
`test_allow_for_delay_of_reported_time` with its twin in JavaScript.
