# A tracker read a page again for each pledge

**Finder.** A model that tested the clients.

**Symptom.** An account pledged to two lenders in turn. Its tracker needed 501 pages and 53 MB for 1,000 changes.

**Cause.** A page ends at a pledge to a lender whose releases its filter lacks, and the filter dropped a lender after its
last release.

**Fix.** In all three clients, one call keeps the lenders that it has seen in its filter.

**Cost.** The pages of that call also have those lenders' other releases. Beyond 256 lenders, the filter starts again with
the current ones, because the alternative is the whole feed.

**Test.** `test_read_one_more_page_for_each_lender` and its twin in JavaScript, which failed before the fix, and
`keep_former_pledgees_within_the_filter_limit`.
