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

## Test

`complain_within_seconds_after_a_long_disk_stall` and `extend_deadlines_only_for_recent_slow_writes` in
`crates/consensus/tests/scripted/views.rs`; `limit_pause_after_a_stalled_read`.

## Cost

If a quorum's writes take over 1.2 s, views can fail until the backoff has raised the timeout.
