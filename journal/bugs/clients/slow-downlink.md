# Downloads of proofs made no progress on a slow link

Found by a model that tested the clients.

- **Symptom:** At 384 kbit/s, `transfer-file` of 2,000 rows failed after 85 s on every run. At 512 kbit/s, the packages
  failed a portfolio of 400 receipts.
- **Cause:** Eight pages (four in the packages) and their hedges shared the link, so none finished.
- **Fix:** A download starts with one page and widens only after a fast one. The hedge rule is unchanged, because it
  replaces an operator that trickles its response. The two cases now take 50 s and 18 s.
- **Tests:** `download_one_page_at_a_time_on_a_slow_link` in `crates/vidalia/tests/cluster/bulk_writes.rs`, and its twins
  in the packages.
- **Cost:** Up to three more round trips for a large download. One page must still arrive within the timeout.

The same model saw `--timeout-seconds 10` end after 78 s and blame the operators, because an arriving response extends
the timeout by up to 64 s. Slow links need that, so it stays the default, but a stated timeout now has no extension and
the error names the link: `end_slow_download_at_a_stated_timeout`.
The Rust library has no extension by default either: `end_read_at_its_timeout_while_a_response_arrives`. A program whose pages need
over 20 s must now raise its timeout, as with the packages.

Removing the commands' extension would fail every page that needs longer. It now applies only while a response of known length arrives at a rate that
completes it in time, so a hopeless download ends at 20 s: `end_slow_download_at_the_default_timeout`.
