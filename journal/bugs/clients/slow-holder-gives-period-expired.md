# A slow holder of history gave a false `period_expired`

**Finder.** A model that tested the clients. The manual stated it as a limit.

**Symptom.** Three of four operators had pruned, and the fourth answered after 6 s. `title` reported that the history was no longer kept.

**Cause.** A read waited 4 s after the refusals of a quorum, or until its timeout after those of `f + 1`, and then reported them as final.

**Fix.** One member's proof suffices, so in all three clients the refusal is final only from every member. Otherwise the read takes its whole timeout and is unavailable, and its message counts the members that lack the history.

**Cost.** While any member is down, a read of history that all have pruned takes the timeout instead of 4 s, and is not a refusal. The example `borrowing-base` then fails instead of listing the receipt as without a title.

**Tests.** `ask_sole_holder_of_history_after_a_quorum_lacks_it`, `test_report_no_expiry_while_a_member_may_keep_the_history` and a twin in outcomes.test.ts. The first and the last required the false refusal.
