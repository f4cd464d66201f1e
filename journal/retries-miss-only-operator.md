# Retries can miss the only operator that answers

**Finder.** One CI run. It is open.

**Symptom.** `test_submit_past_false_rejection_and_false_refusal` ended with an unknown outcome after 20 s. Four of its five
mock operators are faulty, which is beyond the fault limit, and the fifth refuses the first call.

**Cause.** By reading: once every operator has been tried, each retry draws from all of them, about once a second. Nineteen
draws among four miss one in 0.4% of calls, so that test can fail again. The three clients share this policy.

**Not attempted.** Retrying the least recently tried operator would remove it. That changes the shared failover vectors
and the seeded load tests, which there was no time to run again.

**Test.** `test_retry_only_answering_operator_before_the_timeout` shows the miss without I/O, and is expected to fail.
