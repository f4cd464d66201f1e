# A restore without the guard files passed as release 0.1.0

Found by a model that tested restores on real processes.

## Symptom

A quorum restored `data/` and `secrets/*.secret`. Three periods got two roots.

## Cause

A directory with neither `signed-block.public` nor `origin.public` counted as one that had never signed, as after an
upgrade from release 0.1.0.

## Fix

Such a directory is a copy if its `committee.public` has the current format and names the operator as a member, or if that
file is missing although the log has checkpoints. Any other gets an [`origin.public`](backup-of-accepted-secrets.md) at its start, so a kill before
its first share changes nothing.

## Test

`halt_quorum_that_restores_no_guard_files` in `crates/simulator/tests/serving/backups.rs`.

## Model check

The model has no files. It refutes an unnoticed copy as the mutation [`UndetectedCopy`](../../measurements/model-check.md#restored-operators).

## Cost

An operator that has lost its secrets directory needs `f + 1` intact members before it votes.
