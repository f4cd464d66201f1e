# A slow `recordRequest` made a quarter of a list expire

**Finder.** A model that attacked the fixes.

**Symptom.** With a recorder of 10 ms, 497 and 704 of 2,400 signed requests expired in `submitRequests`.

**Cause.** The fix for slow signers had moved the recorder into the one loop that fills pages.

**Fix.** Each page records its own requests again. A page also holds only as many as the recorder stores in 1 s.

**Cost.** Python calls the recorder of any bulk submission on other threads.

**Test.** `test_record_pages_concurrently_and_size_them_by_recorder` in packages/python/tests/test_bulk.py, and its twin in
packages/javascript/test/bulk.test.ts.
