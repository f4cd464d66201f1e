# A restart ignored a snapshot above the end of the log

Found by a model that tested the operator's tools on real processes.

## Symptom

A copy of a running operator lacked the active log segment. The document had the end of the log as its base, every operator
loaded the later snapshot, and all stayed at `restart_pending`. An operator that had only fetched that snapshot could not
endorse.

## Cause

The `restart` commands read only the log, but the node continues from its newest snapshot.

## Fix

If a snapshot is above the log and loads, its block is the last committed one for `inspect`, `endorse` and `apply`. The
restart keeps that state, and `apply` refuses a snapshot above the base as it does a log.

## Test

`restart_from_copy_whose_snapshot_is_above_its_log` in `crates/simulator/tests/serving/restarts/incomplete_copies.rs`.

## Cost

In that case each command loads the state. The blocks between the log and the snapshot stay missing from the history.
