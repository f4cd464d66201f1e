# A throttled bucket lost the history at a switch

**Finder.** A model that tested the operator's tools.

**Symptom.** All operators were replaced while their store answered 503 for segments, but not for the marker. The
newcomers switched without the history, and `status` succeeded.

**Cause.** [An earlier fix](unreadable-archive-object-is-never-repaired.md) called an object corrupt after any two
errors. Every member then denied its blocks.

**Fix.** An object of a bucket is corrupt only if the store says that it is missing or short, or after an hour of
consecutive failures. Until then it is unavailable, and the operator keeps claiming its blocks. A directory keeps
the old rule, because its errors are not common to the operators.

**Cost.** An object that a bucket can never read is repaired an hour later. Throttling of all buckets for over an
hour still has the old effect.

**Test.** `report_throttled_object_as_unavailable_and_missing_one_as_corrupt` in
crates/node/src/archive/store/tests.rs fails without the fix.

**Open.** `keep_claiming_blocks_of_a_bucket_that_throttles_for_over_an_hour` is an expected failure. It backdates the
failures of one object, and shows the gap in the log of one operator; it runs no switch.
