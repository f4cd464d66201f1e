# Pages with a high latency make a portfolio download fail

**Finder.** A model that attacked the client fixes.

**Symptom.** With 4.2 s for each page, `holdings --output` of 6,144 receipts failed after 66 s. It had taken 16 s.

**Cause.** The download window widens only after a page of under 4 s, and takes latency for a lack of bandwidth.

**Fix.** In all three clients, a page that is about as fast as the fastest also widens the window. If bandwidth is the limit,
two pages take twice as long, which narrows it again.

**Cost.** A slow link now alternates between one page and two: in one run at 384 kbit/s, `transfer-file` took 71 s
instead of 50 s. The reported download now takes 30 s. Pages that take over a third of the timeout stay sequential,
because two of them and a hedge could all time out; a longer timeout raises that limit.

**Tests.** crates/client/tests/failover/downloads.rs, `test_download_one_page_at_a_time_on_slow_link` and its twins in JavaScript.
