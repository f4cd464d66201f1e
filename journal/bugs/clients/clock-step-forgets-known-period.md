# A client returned an older checkpoint than it had verified

**Finder.** A model that attacked the fix for [future periods in clients](clients-keep-future-period.md), which caused
the bug.

**Symptom.** The device's clock stepped back by 50 s, status calls took 4 s, and a mirror was disconnected. Both
packages then returned its checkpoint, over 20 periods before their last one.

**Cause.** After a failed measurement, the last offset passed for the operators' time, so the verified period seemed
to be in the future.

**Fix.** Only a successful measurement can make a client forget that period.

**Test.** `keep_known_period_if_the_time_of_the_operators_is_unknown` and
`test_keep_known_period_if_time_of_operators_is_unknown`.
