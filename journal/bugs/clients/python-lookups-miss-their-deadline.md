# Python left resubmitted requests unknown although all operators answered

**Finder.** A model that tested the fix of [resubmissions](resubmission-hangs.md).

**Symptom.** `submit_requests` of 6,000 expired requests left 1,428 unknown at the default timeout.

**Cause.** At first four chunks of 400 lookups ran together. They shared one interpreter, and each had one timeout.

**Fix.** The chunks run one at a time, each with up to 32 concurrent lookups.

**Cost.** If the lookups cannot be decided, the first chunks no longer overlap: by calculation, 6,000 requests take 15
timeouts instead of 12. With all operators up, one run each on a shared machine took 195 s and decided all 6,000,
against 136 s and 1,553 unknown before. A machine that cannot look up 400 within one timeout still leaves some unknown.

**Test.** `test_look_up_expired_requests_that_together_exceed_the_timeout`.
