# A simulated read never learned of the next committee

**Finder.** A sweep of 20,000 fresh schedules, in seed 1799600018703.

**Symptom.** A read by nonce had no proof 60 s after the faulty operators had stopped, although the three honest members signed.

**Cause.** The simulator. The read began at 2.7 s with the URLs of the four founders. Three were then replaced, and the fourth was faulty. Its trace has calls to those four only.
The [procedure](../../../docs/consortium.md#joining) gives clients a new registry file before a third of their URLs are gone, which the simulator did for new reads but not for open ones.

**Fix.** An open read gets the URL of each newcomer. It keeps its nonce and its start, so its freshness check and its deadline are as before.

**Test.** `prove_read_that_outlasts_the_replacement_of_all_members` timed out before the fix. The seed passes with this fix alone, and has another trace since protocol version 5.
