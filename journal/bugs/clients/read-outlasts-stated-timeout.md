# A read outlasted `--timeout-seconds`

**Finder.** A model that tested the clients on slow links.

**Symptom.** At 80 kbit/s, `holdings --output --timeout-seconds 10` failed after 78 s with "no operator answered".

**Cause.** The Rust client added up to 64 s to each exchange while a large body arrived, and no caller could limit
that.

**Fix.** A stated timeout has no extension, and the error names the link. [slow-downlink.md](slow-downlink.md) covers
the default timeout.

**Test.** `end_slow_download_at_a_stated_timeout`.
