# An operator that restarted in a halt served no proof

Found by a model that checked recorded client histories.

## Symptom

After a restart with an intact disk, it answered 503 for proofs of named periods, the latest checkpoint, `/v1/info` and
`/v1/governance` until the halt ended.

## Cause

The API got the ledger only with a block under 5 s old, and `recovering` ended only then.

## Fix

The API gets the ledger after the replay; answers that name no period still need a current block. After 5 s without a
peer that is ahead, `recovering` gives way to `no_recent_block`, as at an operator that has kept running.
That also holds at `behind_signed_block`, which a kill between a commit and its log record causes.

## Test

`serve_proofs_and_acknowledgments_after_a_restart_in_a_halt` in `crates/simulator/tests/serving/halts.rs`.
`refuse_reads_after_missing_a_transfer_while_disconnected` expected 503 for the latest checkpoint and the governance
state, against `docs/serving.md`. It now waits for them, and checks the refusal of current reads before and after.

## Cost

The holdings index may be built while the operator still catches up.
