# Requests of `submitOperations` expired before they were sent

**Finder.** A model that tested the clients.

**Symptom.** With a key service of 16 or 60 signatures a second, 22% and 50% of the requests got `invalid_expiry`.

**Cause.** Whole pages were signed before any was sent: in JavaScript up to 24 at once, and in Python one more
than the window admitted.

**Fix.** A page is signed only when it can start, and is sent after 2 s even if it is not full. JavaScript signs
groups of up to 64 requests, which shrink when one takes over 1 s.

**Cost.** At most 64 calls of `signMessage` are open at once.

**Test.** `test_sign_no_page_before_window_has_room` and `test_send_first_requests_while_slow_signer_works` in
packages/python/tests/test_bulk.py, and the twin of the latter in packages/javascript/test/bulk.test.ts.
