# The voters' clock lead made a live proof stale

**Finder.** A model that tested the core on real processes.

**Symptom.** Two honest clocks were 230 ms ahead, and that of the faulty leader 715 ms. In 7 of 10 calls after an
acknowledgment, a proof with `max_age_ms=0` from an operator with a correct clock named the seller.

**Cause.** Voters accepted a timestamp 500 ms beyond their clock, and readers add the same 500 ms to theirs. Nothing
was left for the 250 ms by which honest clocks may differ. The simulator's check exempted any lead of an honest clock.

**Fix.** A vote waits until the timestamp is at most 250 ms ahead, which an honest leader's always is. Adding 750 ms
in the readers would have slowed every live read and left released clients wrong. The change only delays votes, which
the model check already allows without bound. The simulator now exempts only the lead beyond 250 ms.

**Cost.** None with correct clocks. The rounds of a leader whose clock is too far ahead start up to 250 ms later. During
a rolling upgrade, the bound holds once the faulty and the old operators together are no quorum.

**Test.** `delay_vote_until_the_timestamp_is_within_the_bound_of_the_slowest_reader` in
crates/consensus/tests/scripted/voting.rs.
