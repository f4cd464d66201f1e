# Slow votes and returning members interrupted signing for over 20 s

**Finder.** A model that swept the seeds of a simulator test.

**Symptom.** Votes took 800 ms beside short round trips. Three of ten members only complained, and returned to one honest member after another. 12 of 16 seeds had a gap of 20 to 23 s.

**Cause.** Each return reset one honest backoff. That member's complaint made `f + 1`, so all others joined it after 600 ms. They stop joining once an undisturbed backoff
would have reached its limit, but the code took the 20 views of a slow network for that. With short round trips the limit is reached after 14.

**Fix.** The rule uses the limit that applies. The longest gap in 48 seeds is 15.5 s. With 7 views it was 12.6 s in 16 seeds, but honest timeouts still differ in those views, which the rule is for.

**Test.** `keep_signing_with_slow_votes_in_every_seed`.

**Cost.** In views 15 to 20 after a commit, a faulty leader can use the longer honest timeouts.

**Left open at first.** A member that returned to all honest ones reset every backoff, once. The gap was 24 s with three such members and 32 s with five.

**Attempt.** One reset in all, instead of one for each member, shortened the gap with four from 29 to 12 s, and passed the scripted tests and the fixed seeds. But a faulty member then uses up that reset during an
ordinary outage, and keeps the increased timeout after the honest member's return. That broke `replace_faulty_leader_on_time_after_an_outage_in_which_it_left_and_returned`,
which was written for it. The attempt thus trades a delay beyond the timing assumptions for one within them.

**Later fix.** A return starts a trial of the configured timeout: seven views, then two, then one. If they all fail, the backoff continues where it was, instead of growing again.
`keep_signing_with_slow_votes_while_faulty_members_return_to_all_in_turn` passes, and so does the test that the attempt broke. The cost: a faulty member that uses up the first trial
during an outage leaves the honest return only two quick views, or one. With that many faulty leaders in a row, the next one gets the increased timeout.
