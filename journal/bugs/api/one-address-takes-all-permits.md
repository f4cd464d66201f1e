# One address took all permits of history queries or of a mirror

**Finder.** A model that tested the HTTP API.

**Symptom.** 80 calls for a future height made an operator refuse the history queries of all others. 600
cache misses did the same to a mirror. On a busy machine, 1,000 ordinary long polls were refused too.

**Cause.** Both took permits without a queue or a share for each address. A history query kept its permit
while it slept between attempts.

**Fix.** `FairSemaphore` gives each address a share, and queues its excess for up to 4 s. A history query
holds its permit for one attempt, and pays the read budget for each.

**Cost.** One address has 4 history queries, or 128 upstream proof reads of a mirror, in progress.

**Test.** `answer_history_queries_beside_calls_for_a_future_height` and
`answer_at_a_mirror_beside_many_misses_of_one_address` in crates/vidalia/tests/cluster/address_limits.rs.
