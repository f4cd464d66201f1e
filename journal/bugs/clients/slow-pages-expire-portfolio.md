# Pages with a high latency make a portfolio download fail

**Finder.** A model that attacked the client fixes. It is open.

**Symptom.** With 4.2 s for each page, `holdings --output` of 6,144 receipts failed after 66 s. It had taken 16 s.

**Cause.** The download window widens only after a page of under 4 s, and takes latency for a lack of bandwidth.

**Attempt.** In all three clients, a page within 1.25 times the fastest also widened the window. The download then took 30 s.
But a slow link alternated between one page and two, whose hedges used its bandwidth: a model that attacked the change saw
6 of 6 downloads at 370 kbit/s expire that had taken 54 to 59 s. It was undone, because slow links are more common.
Widening by the time from the response head to the end of a page was not tried.

**Test.** `fetch_pages_concurrently_if_only_their_latency_is_high` in crates/client/src/download_window.rs is expected to fail.

**Later fix.** The window counts only the time in which bodies arrive, in all three clients, and that test passes. Probing with a second page was rejected: on a slow
link, two pages and a hedge can exceed the timeout. The packages' tests of a slow link delayed only the head; they now also delay the body.
