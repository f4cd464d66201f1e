# A slow `recordRequest` made a quarter of a list expire

**Finder.** A model that attacked the fixes.

**Symptom.** With a recorder of 10 ms, 497 and 704 of 2,400 signed requests expired in `submitRequests`.

**Cause.** The fix for slow signers had moved the recorder into the one loop that fills pages.

**Fix.** Each page records its own requests again. A page also holds only as many as the recorder stores in 1 s.

A first version moved the Python recorder of short lists off the caller's thread, which breaks a `sqlite3` connection. `submit_requests`
of up to 400 requests records them on that thread, as the last release did (`test_record_up_to_one_full_page_on_thread_of_caller`).

**Cost.** None.

**Test.** `test_record_pages_concurrently_and_size_them_by_recorder` in packages/python/tests/test_bulk.py, and its twin in
packages/javascript/test/bulk.test.ts.
