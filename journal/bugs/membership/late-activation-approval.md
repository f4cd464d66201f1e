# An approval just after the activation failed

Found by a model that ran the test suite on a busy machine.

## Symptom

`governance propose protocol-version 2` exited with 3 and `400 Bad Request`, although version 2 was active.

## Cause

The node refuses an approval by its current state, and the command then read a status that can be 100 ms older.

## Fix

After a refusal, the command polls the status for the active version before it reports the error.

## Test

`activate_version_2_under_load_with_one_member_offline` showed it, but only in some runs.
`accept_refused_approval_if_the_status_shows_the_activation_later` delays the status by a proxy, and gets exit status 3 without the fix.

## Cost

A real refusal is reported after the command's timeout.
