# An operator that started 1 to 2 s ahead kept its time

**Finder.** A model that read the protocol clock.

**Symptom.** In the simulator, an operator that started 1.5 s ahead showed no `clock_step_ms` and used its wall clock.

**Cause.** It took over the members' time at a lead of over 1 s, but a reading was corrected only at a lead of over 2 s.

**Fix.** A time that is taken over corrects each reading that is over 1 s away.

**Test.** `correct_time_after_a_start_with_a_lead_below_the_step_limit`.

**Limit.** A lead of up to 1 s still matches the members' time, because a report is uncertain by up to 500 ms. Such an operator counts as faulty.
That breaks the promise of `d8fc6ec` that restarts one at a time sign no future period: with a lead of 900 ms, the simulator signs periods before their end.
`sign_true_periods_after_each_operator_restarts_with_a_lead_below_1_second` is expected to fail. No fix was tried.
