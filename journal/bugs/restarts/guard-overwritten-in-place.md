# A guard file that was overwritten in place went unnoticed

Found by a model that reviewed the detection of restored secrets.

## Symptom

A quorum restored its data, and copied an old `signed-block.public` over the current one without its modification time.
In the simulator, the operators voted for a second chain.

## Cause

The file keeps its creation time, and its other times equal those of a write. A comparison of those times with the
block's period [had halted the registry after a power loss](whole-directory-restore.md).

## Fix

After each write, `last-write.public` repeats the height, without a sync. A crash can leave it behind or torn but never
ahead, so it raises no false alarm. It is created anew for each write and names its own creation time, which shows a
restore in place of both files.

## Test

`halt_quorum_that_overwrites_only_its_signed_blocks_in_place` in the simulator, and
`exclude_all_periods_until_guard_files_were_overwritten` on real processes.

## Model check

The model has no file times. It refutes an unnoticed copy as the mutation [`UndetectedCopy`](../../measurements/model-check.md#restored-operators).

## Cost

Two unsynced writes and one new file before each share.
