# Pages with a high latency make a portfolio download fail

**Finder.** A model that attacked the client fixes. It is open.

**Symptom.** With 4.2 s for each page, `holdings --output` of 6,144 receipts failed after 66 s. It had taken 16 s.

**Cause.** The download window widens only after a page of under 4 s, and takes latency for a lack of bandwidth.

**State.** No fix was built; one could keep a wider window if the throughput rises. The window stays, because without it
downloads failed on slow links, which are more common.

**Test.** `fetch_pages_concurrently_if_only_their_latency_is_high` in crates/client/src/download_window.rs is expected to fail.
