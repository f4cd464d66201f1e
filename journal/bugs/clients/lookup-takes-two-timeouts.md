# `request` took two timeouts on a dead link

Found by a model that tested the clients.

- **Symptom:** It gave up after 40 s instead of 20 s.
- **Cause:** Each read of `find_request` had its own timeout.
- **Fix:** They share one, of which the acknowledgment gets three quarters, as in the packages.
- **Test:** `end_lookup_of_a_request_within_one_timeout` in `crates/client/tests/failover`.
