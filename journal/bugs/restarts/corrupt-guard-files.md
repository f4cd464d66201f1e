# Corrupt guard files counted as absent

Found by a model that read the code.

## Symptom

In the simulator:

- A restored quorum whose `signed-block.public` had no valid slot cast conflicting votes.
- One flipped bit in `restart.public` erased an endorsement.
- `restart endorse` took an unreadable block at the signed height for the signed one.
- A slot that a killed process had not synced counted as durable, and a power loss then removed it.

## Cause

The readers mapped corruption to `None`, and took a readable slot for a synced one.

## Fix

Without a valid slot, the operator abstains as after a lost vote log and then rewrites the file; the restart
commands refuse. A corrupt `restart.public` is an error everywhere. Abstaining would not suffice there, because
the forgotten document can get its quorum later. `doctor` reads both files. The hash of an unreadable block
comes from its child, or else `endorse` fails. Each start syncs the file.

One invalid slot still counts as a torn write. Abstaining for it could halt the registry after a joint power loss.

## Test

`secrets.rs` and `restarts/corrupt_files.rs` in `crates/simulator/tests/serving`;
`runbook::secrets::name_corrupt_guard_files` in `crates/vidalia/tests/cluster`.

The restart model refuted one mutation only with four blocks, while the correct rules were searched with three.
`check_restart_with_declared_loss_of_four_blocks` now searches both; the correct rules hold in 1,460,684 states.

## Cost

One more `fsync` at the start. A corrupt `restart.public` needs an administrator. The model check takes about a minute more.
