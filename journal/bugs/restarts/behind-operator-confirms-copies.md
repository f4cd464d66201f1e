# An operator that had restored its data confirmed copied secrets

Found by a model that tested restores on real processes.

## Symptom

Two operators of four restored whole directories, the third only its data, and the fourth had been stopped. Three periods
got two roots.

## Cause

Copied secrets wait for `f + 1` authoritative replies, of which one is from a signer of every later block. That signer had
lost its evidence with its log, and still replied as authoritative.

## Fix

A reply is authoritative only if its sender knows a certificate of its signed block or of a later one.

## Test

`count_no_operator_behind_its_signed_block_as_intact` in `crates/simulator/tests/serving/backups.rs`.

## Model check

The former rule is the refuted mutation `ReplyBelowSignedBlock`. That search found [two more cases](../../measurements/restore-rules-model-check.md).

## Cost

None beyond the halt, which a restart document ends.
