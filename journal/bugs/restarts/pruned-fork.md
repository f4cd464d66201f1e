# An intact operator joined a fork whose first blocks were pruned

Found by a model that tested the fix for [restored directories](whole-directory-restore.md).

## Symptom

Three operators of four restored machine snapshots, forked and pruned. The fourth returned, replaced its state with
their snapshot and signed. It had held the only copy of the lost transfers.

## Cause

A signed snapshot above the own height counted as a descendant. Only blocks could show otherwise.

## Options

| Option | Result |
|---|---|
| Compare the signed block with the snapshot's digests | Built and dropped: they cover 60 s, for which the peers keep the blocks anyway. |
| Demand a path in the snapshot's blocks tree | The path needs the leaves next to the own block, which are pruned. Keeping all leaves grows without bound, and without a path no operator could return to pruning peers. |
| Store the first commit certificate after an outage | It verifies only in its epoch. |
| Store the checkpoint that ends each halt | Chosen. |

## Fix

The restored quorum signs the state of its last block for the periods up to its first new block. That checkpoint says
"the height at the end of period `p` is `H`". Each lost block is higher, and was certified before the restore, so it is
no later than `p`. Operators keep such checkpoints in `halts.public`, and send the relevant one ahead of their offers.
It verifies under the group key, so one peer suffices, in any later epoch, and a faulty peer cannot forge one.

The test then restarted the forked operators, and showed a second way in, which needs no pruning: the intact operator
received a signature of the fork before any of its blocks, took its own state for diverged, and rebuilt. It now stops at
once as before, but asks for the proof for 2 s before it marks its log or replaces its state.

The proof needs a period's end between the last lost block and the first new one, and a reachable peer that ran
through that halt with this release and has kept its secrets directory. An operator without data compares nothing.
Peers of `d8fc6ec` send none. With the halt messages dropped, the intact operator signs the fork in the simulator, so
`refuse_snapshot_of_a_pruned_fork_from_peers_of_version_2` is expected to fail. No further fix was tried.

## Test

`refuse_snapshot_of_a_pruned_fork`, `refuse_snapshot_of_a_fork` and `ignore_halt_proofs_with_an_altered_period_or_state` in
`crates/simulator/tests/serving/backups.rs`.

## Model check

`crates/consensus/tests/model/restart/halt_proofs.rs` restates `contradicts_state`. No halt that a quorum has signed, on lost blocks or not, contradicts the state at a
quorum's common signed block. Ignoring the exclusions gives a counterexample, and so does comparing the states of a replay. Only the searches with one
document have enough periods for a halt.

**The model does not show that a fork is detected**, because its signed blocks never roll back. It also lacks pruning, snapshots, the 2 s wait, the limit of
256 halts, and a running operator that has not yet reached a restart. The counterexample for the replay applies to such an operator too, if lost blocks
fork below the base: [a faulty peer could then halt it](halt-proof-of-lost-blocks.md).

## Cost

Peer version 3, which adds one message. A file of up to 93 kB is rewritten after each period without a block.
The rebuild of a diverged state starts 2 s later.

## A proof during replay

A model that attacked the fix suspected that the proof of a jump could halt an operator at its start, after a reset and a resharing. The exclusions were
published only after the replay. The operator now also uses those of its executed state, and ignores proofs during the replay.
`ignore_halt_proof_of_a_reset_jump_during_replay` fails without both changes; either one passes it. Only the model refutes the lack of the second alone.

## A pruned jump of block time

A model that removed the simulator's exemptions found that no restart document could reset block time once a quorum had
pruned the jump. A jump is a halt too, so the restart commands now read it from the same file.
`reset_block_time_after_the_jump_was_pruned` shows it.
