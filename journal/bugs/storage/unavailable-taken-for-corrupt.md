# Data that could not be read for a moment was treated as damaged

**Finder.** A model that read the code.

**Symptom.** Without a free descriptor, pruning removed a segment without storing its block records. One flipped bit in `conflicting-chain` ended a recorded halt.

**Cause.** `ignore_corruption` mapped both `Corrupt` and `Unavailable` to `None`, and every value file used it.

**Fix.** It now maps only `Corrupt`. The callers that skip, retry or ask a peer use `ignore_unreadable`. Pruning waits for its next round, and the restart commands report an unavailable archive. A corrupt `conflicting-chain` prevents the start.

**Cost.** That file stays after a resolved conflict, so its corruption then needs an administrator too.

**Test.** `keep_an_unavailable_segment_until_its_block_records_are_stored` in crates/storage/tests/log.rs, and the format test in crates/replica/src/recorded_conflict.rs.
