# Copied secrets endorsed too short an exclusion

Found by a model that tested restores on real processes.

## Symptom

After all operators had restored their secrets, the drafter lowered the end of the excluded periods. All endorsed that, and
three periods got two roots.

## Cause

The report claimed every period until the present, but `endorse` checked only the lost height.

## Fix

`endorse` requires the exclusion to reach the last change time of the guard file, `origin.public`, `last-write.public` and
`identity.secret`.

## Test

`exclude_all_periods_until_guard_files_were_overwritten` in `crates/vidalia/tests/cluster/runbook/restart.rs`.

## Model check

Not covered. The restart model has no copies of the secrets, and assumes that no signed block rolls back.

## Cost

None.
