# A quorum that restored whole directories forked the registry

Found by a model that tested the runbook on real processes; the documents had named it as a limit.

## Symptom

Three operators of four restored `data/` and `secrets/`. An acknowledged transfer vanished, the receipt was sold
again, and periods got two verified roots. That also happened beside an intact operator that was paused for 3 s.

## Cause

The guard, `signed-block.public`, was restored with the data. The query for forgotten votes ended after `f + 1`
replies and 500 ms, which the restored operators gave each other.

## Fix

- A restore of files cannot keep their creation and change times. `origin.public` records them. After a
  mismatch, the operator votes only once `f + 1` members without one have answered, or an administrator has accepted the copy or applied a restart document. No timeout ends that wait.
- Operators that all have just started wait for the absent members for the age of their last block, at most 5 s.

The first version had four faults:

- A model that attacked it forked the registry with `rsync --inplace`, and with a backup of the previous release, which has
  no `origin.public`. Comparing the guard's change time with the period of its block caught both. But that model then
  halted the registry with a plain power loss, which `fdatasync` lets roll that time back, and with a kill on slow disks. The
  comparison now serves only without `origin.public`. Otherwise a change time beyond the modification time shows a restore in place.
  The script for slow disks waited for a rewrite of `origin.public`, which no longer occurs; a copy kills at fixed times instead.
- The same model stopped signing by making `origin.public` unwritable, whose failed write withheld the share. It is now only
  reported; `keep_signing_while_only_the_origin_cannot_be_written` shows it.
- It waited up to 30 s. In 9 of 1,200 random simulator runs, periods were then still late 10 s after a joint outage.
- A quorum that had restored only `data/` was still waiting when an intact operator showed its forgotten votes, so it
  needed a restart document. A cluster test timed out on that. An operator whose signed block is beyond its last vote no
  longer waits; `resume_restored_quorum_if_an_intact_operator_starts_seconds_later` shows it.

A backup of release 0.1.0 has no guard file, and gets only the wait.

**Still open: snapshots of the volume or machine, if no intact operator answers within that wait.** Every input of the
restored operators then equals that after a power loss from which one member does not return. In that case the
registry must resume by itself, so no rule can both resume there and halt here.

An intact operator that returns halts at the fork's first blocks, and [also if those are pruned](pruned-fork.md).

Withholding the shares of the periods before the start was not built. It would leave those periods unsigned after
each such power loss, and would not save the lost transfer.

## Test

`halt_quorum_with_copied_secrets_until_administrators_confirm` in `crates/vidalia/tests/cluster/runbook/secrets.rs`, and
`crates/simulator/tests/serving/backups.rs`, which also has the expected failure
`keep_transfer_if_no_intact_operator_answers_restored_machines`.

Two older simulator tests changed. One needs a fork, and now waits for the restored quorum to vote. The other started a
newcomer without the restart document beside the holder of an abandoned block, and the newcomer now fetched that block
first. It now applies the document there, as the runbook requires; [the race](following-abandoned-final-blocks.md) is fixed too.

## Cost

After an outage of all operators from which one does not return, signing resumes up to 5 s later. If two thirds of the
operators move or `chown` their secrets directory at once, administrators must [accept the copy](backup-of-accepted-secrets.md); so must the
only operator of a copied registry. Each write of the signed block reads three files' metadata or content more.
