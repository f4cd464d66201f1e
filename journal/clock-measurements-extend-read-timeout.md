# Clock measurements extended the timeout of a live read

Found by a model that tested the clients: on a dead link, Python's `fetch_proof` took 27 s with a timeout of 20 s.

## Cause

The time floor (3 s) preceded the timeout in both packages. Python also paused the read to measure the offset (3 s).

## Fix

Both now count toward the timeout. It still starts only when the required period has ended, up to 2.5 s after the call.
Cost: a client that reaches few operators tries for up to 6 s less. The Rust client was not examined.

## Test

`test_count_clock_measurements_toward_timeout` and `packages/javascript/test/read-timeout.test.ts` run in virtual time.
They measured 26 s and 23 s before the fix.

## Still open

The read itself keeps 5 s, or the whole timeout if that is shorter, so a timeout below 11 s (8 s in JavaScript) is still
exceeded: `test_end_live_read_at_short_timeout` is expected to fail. Without that minimum, a client that reaches
one operator would spend a short timeout on the floor and never read. A shorter wait for the floor would accept more old proofs.
