# A backup from just after a resharing could not restart the registry

Found by a model that tested the operator's tools on real processes.

## Symptom

One operator restored a copy whose snapshots preceded the resharing. The others fetched such a snapshot, stayed at
`behind_peers`, and could not endorse.

## Cause

An operator whose state is of an earlier epoch accepts only ancestors of the block in `committee.public`. After a process
start, that file names a recent block, which was among the lost ones.

## Fix

If a peer's chain ends in the known epoch but below that block, the operator requests its last certified block. It verifies
the certificate under the committee in the file, and uses that block instead. The votes of earlier committees stay untrusted.

Keeping the first block of each epoch in the file was not built: it helps neither existing files nor an operator that entered
the epoch by a snapshot.

## Test

`restart_from_copy_whose_snapshots_precede_the_last_resharing` in
`crates/simulator/tests/serving/restarts/incomplete_copies.rs`.

## Cost

At most one request and one signature check per peer and second, while the state is of an earlier epoch.
