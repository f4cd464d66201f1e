# A copy with every block but no snapshot could not restart the registry

Found by a model that tested the operator's tools on real processes.

## Symptom

Both snapshots were removed while `tar` copied the log. After the loss of all other data, every operator stayed at `syncing`.

## Cause

An operator with a block or a group key never built the genesis state, and only waited for a snapshot of its peers.

## Fix

Once a quorum has answered that it has no snapshot, and no usable offer has come for 6 s, an operator whose log has no gap
builds the genesis state and replays the log. It then writes a snapshot for the others. The runbook says how to copy a
running operator.

## Test

`restart_from_copy_with_a_complete_log_and_no_snapshot` in `crates/simulator/tests/serving/restarts/incomplete_copies.rs`.

## Cost

The replay reads the whole history; its duration for a long one was not measured. A pruned log without a snapshot still
cannot be used. `replica` depends on `devnet-state` for the genesis state of test registries.
