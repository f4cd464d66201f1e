# More than 256 pledgees stopped a package's tracker

**Finder.** A model that tested the clients.

**Symptom.** Against a mock operator with the limit of `released_by`, every poll of a tracker with 257 pledgees was refused. A
warehouse could cause that by issuing pledged receipts to the holder.

**Cause.** The query named every pledgee.

**Fix.** Above 256, the tracker reads the whole feed, which it filters itself.

**Cost.** Such a tracker downloads every change of the registry.

**Test.** `test_follow_receipts_of_more_pledgees_than_a_query_names` in packages/python/tests/test_tracker.py, and its twin in
packages/javascript/test/tracker.test.ts.
