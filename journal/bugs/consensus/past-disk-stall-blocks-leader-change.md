# A past disk stall delayed a leader change

Found by a model that tested consensus on real processes.

## Symptom

One follower's `fsync` blocked for 40 s, and another operator died. After the disk had recovered, the
healthy quorum signed nothing for 105 s.

## Cause

Every queued vote became a write sample of about 40 s. The leader's deadlines grew by three times that,
and an operator that waits for a view change writes nothing, so no sample replaced them. The pause after
a read of old statements had no bound either.

## Fix

A write counts as at most two leader timeouts, and for six. The pause is at most 3 s.

That alone was a regression, which a model that attacked the fix found: with 5 s for every `fsync`, no block committed,
because the backoff does not cover such disks. A longer duration now counts if two writes in succession show it, up to
32 timeouts, and lasts three times as long. The votes that one stall has queued overlap, so they confirm nothing.

## Test

`complain_within_seconds_after_a_long_disk_stall`, `wait_for_a_round_of_writes_that_stay_slow` and
`extend_deadlines_only_for_recent_slow_writes` in
`crates/consensus/tests/scripted/views.rs`; `limit_pause_after_a_stalled_read`.

## Cost

If a quorum's writes take over 1.2 s, views can fail until the second one has ended. Two stalls without a quick write
between them can still delay a leader change, by at most 58 s.
