# After a failed measurement, a fast clock dated a request minutes ahead

**Finder.** A model that tested the wallet.

**Symptom.** A phone whose clock was 3 minutes ahead was offline for 6 s at **Confirm**. The sale executed 144 s later, and the wallet was blocked meanwhile.

**Cause.** A failed measurement counted as an offset of 0, in all three clients.

**Fix.** Signing needs an offset that was found since the clock last stepped. Without one, it waits until any operator states the time, and measures again. If too few agree even then, that operator's time can only shorten the expiry.
If none answers, nothing is signed.

**Cost.** A new client cannot sign without a connection; `prepareRequest` and `SignedRequest::sign_body` can. On a link that is too slow for a measurement, the first signature waits for two more reads.

**Tests.** `date_request_by_the_operators_after_a_failed_measurement`, and its twins in test_device_clock.py and device-clock.test.ts.
`test_measure_clock_once_although_no_operator_answers` signed without operators, and now measures directly, like its twins.

## Regression: one operator's false time persisted

A model that tested the fixed clients let the first signature reach only an operator that stated a time 10 minutes in the past. Every later request had expired, also once all operators were reachable and honest.
The estimate held until the clock stepped, and each honest `Date` confirmed the separate offset of 0, so nothing measured again.

Any `Date` that contradicts such an estimate now invalidates it, in all three clients. One operator still cannot invalidate an agreed offset. A lifetime for the estimate would have failed all writes until its end.
The requests that are signed before the first honest response still expire. While too few operators answer, each contradiction costs another read and measurement.

**Tests.** `discard_time_of_one_operator_that_a_response_contradicts`, `test_discard_only_unagreed_offset_that_a_response_contradicts` and its JavaScript twin.
