# Bulk writes of the packages made no progress on a slow uplink

**Finder.** A model that tested the command line; the packages had the same design.

**Symptom.** Against a mock operator behind 192 kbit/s with a body timeout, requests of `submitRequests` ended as unknown.

**Cause.** Four pages of up to 125 KB started at once and were hedged while they were uploading. A retry had the
same size.

**Fix.** Pages start at 2 KB of requests. The time to the response head of each sets the size of later ones, so
that an upload takes about 1 s. A request above that size is not hedged during its expected upload. On real
operators, both packages then committed 2,000 transfers at each of 96, 192 and 384 kbit/s, in at most 64, 32 and 17 s.

Concurrent single submissions first kept full pages, and 330 KB of them at 200 kbit/s exceeded the body timeout.
Their shared pages now start at 2 KB too. In an outage, that sent the backlog as many small pages in its last
milliseconds, which an existing test caught; after a page has timed out, items with under 1 s left are not sent.

**Cost.** The first bulk call or burst of a client needs two more round trips to reach full pages.

**Test.** `test_submit_through_slow_uplink` and `test_submit_concurrent_single_requests_through_slow_uplink` in
packages/python/tests/test_bulk.py, and their twins in packages/javascript/test/bulk.test.ts.
