# A slow link delayed each signature by 3 s

**Finder.** A model that attacked the [fixes for wrong clocks](slow-clock-and-faulty-operator.md). It was a regression
of one of them.

**Symptom.** With 3.1 s of delay, `transfer-file` of 20 rows exited with 3 after 76 s. 14 requests had expired while
the others were signed.

**Cause.** The measurement of the clock got no answer in 3 s, and was repeated for each row.

**Fix.** A failed measurement holds like a result.

**Test.** `measure_clock_once_although_no_operator_answers` and
`test_measure_clock_once_although_no_operator_answers`.
