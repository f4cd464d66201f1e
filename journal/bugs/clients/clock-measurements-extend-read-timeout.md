# Clock measurements extended the timeout of a live read

Found by a model that tested the clients: on a dead link, Python's `fetch_proof` took 27 s with a timeout of 20 s.

## Cause

The time floor (3 s) preceded the timeout in both packages. Python also paused the read to measure the offset (3 s).

## Fix

Both now count toward the timeout. It still starts only when the required period has ended, up to 2.5 s after the call.
Cost: a client that reaches few operators tries for up to 6 s less.

## Test

`test_count_clock_measurements_toward_timeout` and `packages/javascript/test/read-timeout.test.ts` run in virtual time.
They measured 26 s and 23 s before the fix.

## Short timeouts

The read itself kept 5 s, and a failed one then measured the offset, so a timeout below 11 s was still exceeded, also in Rust.
The floor now shares the read's timeout, and the offset is measured during the read. The tests above also use 1 s and 5 s;
Rust has `end_live_read_at_its_timeout`.
