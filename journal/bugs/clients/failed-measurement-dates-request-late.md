# After a failed measurement, a fast clock dated a request minutes ahead

**Finder.** A model that tested the wallet.

**Symptom.** A phone whose clock was 3 minutes ahead was offline for 6 s at **Confirm**. The sale executed 144 s later, and the wallet was blocked meanwhile.

**Cause.** A failed measurement counted as an offset of 0, in all three clients.

**Fix.** Signing needs an offset that was found since the clock last stepped. Without one, it waits until any operator states the time, and measures again. If too few agree even then, that operator's time can only shorten the expiry.
If none answers, nothing is signed.

**Cost.** A new client cannot sign without a connection; `prepareRequest` and `SignedRequest::sign_body` can. On a link that is too slow for a measurement, the first signature waits for two more reads.

**Tests.** `date_request_by_the_operators_after_a_failed_measurement`, and its twins in test_device_clock.py and device-clock.test.ts.
`test_measure_clock_once_although_no_operator_answers` signed without operators, and now measures directly, like its twins.
