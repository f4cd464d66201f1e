# The packages refused a period that half of the operators served

**Finder.** A model that tested the clients.

**Symptom.** After two of four operators restarted, Python raised `period_expired` in 2 to 5 of 20 reads of a named period.

**Cause.** For a proof, that code was final at `f + 1`, although a restarted operator lacks periods that others keep.

**Fix.** `period_expired` and `disabled` of every read need `n - f` operators, or `f + 1` by the timeout. The packages had
lacked the latter rule.

**Cost.** Such a refusal takes more calls, and the whole timeout if fewer than `n - f` refuse and none answers.

**Test.** `test_fetch_named_period_past_restarted_operators` and `test_report_expired_period_of_a_third_at_timeout`
in packages/python/tests/test_outcomes.py, and
the same in packages/javascript/test/outcomes.test.ts.
