# An absent signer of lost blocks could not sign after a switch

Found by a model that tested the operator's tools on real processes.

## Symptom

An operator missed a restart with a loss, and started with an empty disk after the next resharing, as the runbook said. It
stayed at `behind_signed_block`, and `apply` refused the document of the earlier epoch. In the simulator it halted with
`conflicting_chain` once the new chain reached that height.

## Cause

Only `apply` replaced a lost block in `signed-block.public`.

## Fix

An operator whose chain has passed a later restart than its signed block, with an exclusion that covers that block, replaces
it with a block of that chain. It releases no share until then. `committee.public` now also takes a later epoch with a lower
revision, which lost blocks can cause.

## Test

`resume_signer_of_lost_blocks_from_an_empty_disk_after_a_switch` in
`crates/simulator/tests/serving/restarts/loss_restarts.rs`.

The original script imitates an outage by moving the clocks forward, which a node now ignores across a start. A copy that also
deletes `clock.json`, as a reboot would outdate it, passes.

## Cost

None.
