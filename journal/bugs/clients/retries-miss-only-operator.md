# Retries can miss the only operator that answers

**Finder.** One CI run.

**Symptom.** `test_submit_past_false_rejection_and_false_refusal` ended with an unknown outcome after 20 s. Four of its five
mock operators are faulty, which is beyond the fault limit, and the fifth refuses the first call.

**Cause.** By reading: once every operator has been tried, each retry draws from all of them, about once a second. Nineteen
draws among four miss one in 0.4% of calls, so that test can fail again. The three clients share this policy.

**Fix.** A retry goes to an untried operator, or else to the one that the exchange called longest ago. With one of four
operators answering, each of 2,000 seeds now reaches it at least four times in 20 s; before, some seeds reached it once.

**Side effect.** The simulator's clients share the policy. Seed 3 of the long partition, which left two writes unknown, now leaves none, and
neither do 397 other seeds below 400. The old rate was 1 in 116 seeds, so this does not prove that the late hedge after an outage is
harmless: `hedge_dropped_write_within_2_seconds_after_an_outage` still fails.

**Test.** `test_retry_only_answering_operator_before_the_timeout`, and its JavaScript twin, run the policy without I/O.
