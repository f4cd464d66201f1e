# `restart` took a log whose last block is archived for an empty one

Found by a model that tested the operator's tools on real processes.

## Symptom

With manifests newer than the restored data, `inspect` reported height 0 everywhere, and `draft` found no block.

## Cause

The last block was read before the archive was set, and a failed read counted as no block.

## Fix

`StoppedOperator::open` takes the archive, and fails if it cannot read the last block.

## Test

`report_last_block_that_only_the_archive_holds` in `crates/vidalia/tests/cluster/runbook/restart.rs`.

## Cost

The `restart` commands fail while such a block is unavailable.
