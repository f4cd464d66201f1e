# A restart from copied secrets declared no loss

Found by a model that read the restart commands while it fixed restores of whole directories.

## Symptom

In the simulator, after `signed-block.public` was lost with the newer data, the draft excluded none of the periods that the
lost blocks had signed.

By reading, the commands also left files that the node cannot open if they ran as root.

## Cause

`inspect` reported the signed block of a copy as if it were the latest. No command checked its user.

## Fix

Such an operator reports an unknown signed height and the current period, and endorses only a document that declares that
loss. The commands refuse to run as another user than the owner of `committee.public`.

## Test

`declare_loss_if_the_signed_block_files_were_deleted` in `crates/simulator/tests/serving/restarts/loss_restarts.rs`.
`refuse_to_run_as_another_user_than_the_node` was written with the fix.

## Cost

One copied secrets directory among the reports makes the document declare a loss. If the copy is the newest, `restart accept-secrets` avoids that.
