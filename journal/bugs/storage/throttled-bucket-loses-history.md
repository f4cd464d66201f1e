# A throttled bucket lost the history at a switch

**Finder.** A model that tested the operator's tools.

**Symptom.** All operators were replaced while their store answered 503 for segments, but not for the marker. The
newcomers switched without the history, and `status` succeeded.

**Cause.** [An earlier fix](unreadable-archive-object-is-never-repaired.md) called an object corrupt after any two
errors. Every member then denied its blocks.

**Fix.** An object of a bucket is corrupt only if the store says that it is missing or short. Otherwise it is unavailable, and the
operator keeps claiming its blocks. A directory keeps the old rule, because its errors are not common to the operators.
A first fix gave up after an hour of errors, which only moved the loss; that timer is removed.

**Cost.** An object that a bucket lists and can never read is repaired only after an administrator has removed it. The
archive check stays at it until then, and `doctor` names it.

**Test.** `report_throttled_object_as_unavailable_and_missing_one_as_corrupt` in crates/node/src/archive/store/tests.rs fails
without the first fix. `keep_claiming_blocks_of_a_bucket_that_throttles_for_days` advances all clocks by 99 hours under `faketime`, so it
notices any such timer. It failed with a timer of one hour put back.
