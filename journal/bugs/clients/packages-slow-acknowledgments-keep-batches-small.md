# A constant latency kept the pages of the packages small

**Finder.** A model that attacked the fixes, on the command line.

**Symptom.** In a test of the page sizer, response heads that always took 2.5 s kept pages at 2 KB.

**Cause.** The whole time to the head counted as upload time.

**Fix.** The time of the smallest pages, up to 4 s, counts as latency, and an upload may add 1 s to it.

**Cost.** With such a latency, pages need about ten rounds to become full. In one run at 96 kbit/s, JavaScript took 92 s for 2,000
transfers instead of 64 s.

**Test.** `test_reach_full_pages_despite_constant_latency` in packages/python/tests/test_bulk.py, and its twin in
packages/javascript/test/bulk.test.ts.
