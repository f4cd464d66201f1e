# One slow mirror made large portfolios fail in the packages

**Finder.** A model that tested the clients.

**Symptom.** With a mirror that spread each page over 4.5 s, a portfolio of 32,000 receipts failed with
`period_expired` after 66 s.

**Cause.** A response that keeps arriving is not hedged for 5 s, so the mirror got every page. Nothing compared the
progress with the 64 s for which the period is kept.

**Fix.** A download leaves the mirrors once it has taken more than 4 s plus 16 s times the part that is done. A title,
whose length is unknown, leaves them after 4 s.

**Cost.** Operators serve the rest of a download that is slow for any reason.

**Test.** `test_leave_mirror_that_is_behind_schedule` in packages/python/tests/test_bulk.py, and its twin in
packages/javascript/test/bulk.test.ts.
