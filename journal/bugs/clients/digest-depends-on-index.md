# The digest of an account's change page depended on the index

**Finder.** Two models, which tested the clients and the API.

**Symptom.** An operator with `queries.history_index_mib = 0` stated another page and digest than the others for one
`last_height`. With a pruning and a stopped operator, `changes --account` failed.

**Cause.** A scan ended the page after 32 MiB of all blocks, and the index after 32 MiB of the matching ones.

**Fix.** With an account and `last_height`, the scan selects the blocks that the index would list, and both share the rule that ends
the page. A scan cannot follow the index over any distance in bounded time, so after 128 MiB it answers `disabled` instead of another
page. All three clients then lower `last_height`. Ending every page after a fixed span was rejected: it would slow each
operator with an index, and change their digests during an upgrade.

**Cost.** Such a scan reads up to four times as much. Beyond that range an operator without the index counts only after `f + 1`
have refused. Clients of earlier releases get `disabled` there unless `f + 1` operators have the index.

**Test.** `end_scanned_and_indexed_account_page_at_the_same_cursor` and `refuse_account_page_whose_scan_exceeds_its_limit` in
crates/history/tests/history.rs; `shorten_range_that_operators_refuse_to_scan` in crates/client/tests/failover/scans.rs, and its twins
in the tracker tests of both packages.
