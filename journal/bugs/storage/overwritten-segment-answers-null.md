# A committed request was `null` after its segment was overwritten

**Finder.** A model that checked earlier fixes on real processes.

**Symptom.** After one log segment was copied over another, 33 committed requests got HTTP 200 with `result:
null`. A test reproduces that when the first segment is overwritten.

**Cause.** A gap from height 1 on looks like pruning, so the lookup searched only the heights above it.

**Fix.** A lookup without a result fails with a transient error while lower heights are damaged.

**Cost.** None.

**Test.** `refuse_to_call_request_absent_while_the_first_segment_is_overwritten` in
crates/history/tests/history.rs fails without the fix.
