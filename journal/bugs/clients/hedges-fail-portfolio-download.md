# Hedges made the packages fail a portfolio on a slow link

**Finder.** A model that tested the clients on slow links.

**Symptom.** At 512 kbit/s, 8 of 8 downloads of 400 receipts failed after 24 s. With one listed operator, and so no
hedge, they took 17 s.

**Cause.** Four pages shared the link. Each was hedged after 5 s although its body was arriving, and none ended within
20 s.

**Fix.** As [in Rust](slow-downlink.md), a download starts with one page, and widens only after a fast one. The case
then took 18 s.

**Cost.** Up to three more round trips for a large download.

**Test.** `test_download_one_page_at_a_time_on_slow_link` and its twin in JavaScript.
