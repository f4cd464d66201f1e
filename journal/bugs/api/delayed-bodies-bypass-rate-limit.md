# Headers sent ahead bypassed the rate limit

**Finder.** A model that tested the HTTP API.

**Symptom.** One address had up to 497,664 invalid signatures verified in 10 s, against a limit of 18,333.

**Cause.** The balance was checked when a header arrived, and charged after the verification.

**Fix.** The balance is checked again directly before the verification. That alone would leave concurrent
calls uncharged, so an address has at most 1,024 signatures in verification. Charging the worst case in
advance was rejected: a valid batch would put its address in debt for a moment.

**Cost.** Full batches of one address are verified one after another.

**Test.** `limit_signatures_whose_headers_were_sent_ahead` in
crates/vidalia/tests/cluster/address_limits.rs.
