# One filter for lost blocks

## Problem

Blocks that a restart abandons keep valid certificates and group signatures. Each consumer had its own filter: reports in `Progress`,
halt proofs, `exclusions.public`, a threshold of holders for newcomers, an unconfirmed state that a newcomer discarded, and an anchor
for old disks. Six known issues were gaps between them. An absent member followed lost blocks, a slow clock confirmed a lost
snapshot, and a lost fork below the base halted a newcomer.

## Design

[The protocol](../../docs/protocol/sync.md#ancestry) has the rules. A probe with a nonce yields one bound, and consensus, catch-up and state sync all ask
`ChainGuard` for it. A path in the blocks tree shows that a snapshot descends from the own block.

## Options

| Question | Option | Result |
|---|---|---|
| What bounds ordinary blocks | The latest document that a member has endorsed or reached, as first planned | Refuted. One endorsement of a document that never completes stops all catch-up while `f` members are silent, so a lagging member cannot fetch the base of the next document. The model finds it in one step. It would also force a loss after the holder of the lost blocks has returned, which `count_no_holder_of_lost_blocks_as_having_committed_a_restart` avoids. |
| | Also the ancestors of each endorser's base | Not built: by reading, it still fails that test. |
| | Only reached restarts; endorsements bound restart blocks | Chosen. Until `f + 1` honest members have applied a document, a later one can keep its blocks, so they are not lost yet. |
| When a probe is complete | Once `f + 1` have reached the bound | Not built. One honest member that has restarted its process after a switch reports a later epoch than the others, and would block the probe. The bound of a quorum is safe alone, and later replies only lower it. |
| When to probe | Always, or before each catch-up | Not built: 200 messages at each operator for each round of 100, or a quorum's round trip before each missed block. |
| | Only without a block of the last 2 s | Chosen. `catch_up_without_a_probe_while_the_last_block_is_recent` sees no probe in 30 s, and a catch-up over 5 s with all probes dropped. |
| What a member reports | Its epoch and restart number | Each switch would send every lagging operator down the parent hashes from the newest committee's certificate, which transfers the headers twice. |
| | The same, but unchanged by a switch that the process has seen | Built first. After a joint start just after a switch, all reported the next epoch, which had no checkpoint to prove its committee, and a lagging member could not pass a final block of an earlier release: 2 of 1,500 seeds. |
| | The same, also for a switch that it has replayed | Chosen. Only a snapshot must stand for a restart, and it has a checkpoint. |
| Where consensus is gated | Dropping messages with certificates | Not built: an operator could not confirm its vote log with fewer than a quorum running. |
| | One check before each commit | Chosen. |
| A snapshot from before the bound | `f + 1` members have its root | Built. It failed `restart_from_copy_whose_snapshots_precede_the_last_resharing`, in which one copy of the data is left. |
| | Also a path from it to a later signed state | Built, 90 lines, and removed: that copy has no checkpoint of its epoch. |
| | Also a quorum that has the root or no log | Chosen. A lost snapshot then needs `f + 1` empty disks beside `f` faulty members. |
| Proof of descent | An RFC 9162 consistency proof | It would also fail for a state that has only diverged, and a failure proves nothing. |
| | The path of the record at the own height | Chosen. Its block hash covers all ancestors, and another hash proves a fork. |
| When records are stored | At each execution | Not built: a further writer on the path of each block, for operators whose log has them anyway. |
| | Before a segment is pruned | Chosen. A full disk gets them after the removal. |

## Wrong guesses

- A snapshot of the first epoch has no group key, so a newcomer without a configured key waited for ever in the check. That epoch has no restart, and is exempt.
- A newcomer that missed the switch waited for a quorum of the previous committee, which had left, while the next one needed its share for the first checkpoint.
  A snapshot that `f + 1` members have below their handover now needs no bound. Taking the next committee from `f + 1` reports was rejected: so few former members could then forge blocks.
- That needed `f + 1` members of the previous committee. In seed 30008425 only one was left, and a returning member whose next blocks were pruned waited for ever.
  A claim now carries the handover, which confirms a snapshot of the same epoch and restart number. A later number does not, because that restart may have lost the snapshot.
  The search of the handover checks it with the snapshot of the final block's parent, and refutes a confirmation by the commit or by a later number.
  The search of the ancestry could not: it signs a handover in one step, so its signers can endorse a loss afterwards.
- A charge of 1 MiB for each path delayed the following download in the simulator by 1 s, and failed a test's limit of 5 s. It is now 16 KiB for each level.
- The first search combined two documents with a switch and let each report expire alone. It did not finish in 200 s.

## Model check

`crates/guard/tests/ancestry` searches the production type: 889,560 states with two documents, and 167,876 with one and a switch. No lost block is
accepted, no superseded restart is followed, and the honest members never stall. Six weakenings each give a counterexample: no nonce, `f + 1` reports,
trust in the clock, no report without data, no endorsement in the report, and the first option above. They are weakened inputs; `scripts/check-mutations` edits the rules.

Not covered: time, snapshots, a change of the members, and rolled-back secrets.

## Costs and limits

- An operator that has started needs a quorum's replies before it commits. In a halt with fewer members running, nobody catches up.
- A restart that takes under 10 s from the last block that an operator saw is not noticed in time. Only the simulator is that quick.
- Records take 145 bytes a block at operators that prune. Nobody backfills them, so a quorum of later members that prune cannot prove older blocks,
  and the snapshot is then installed unchecked, as across blocks that release 0.2.0 pruned.
- A fork that a quorum made and pruned under release 0.2.0 was shown by its halt proofs, and no longer is.

## Local fixes

| Bug | Fix | Test |
|---|---|---|
| [A recorded conflict halted a quorum that had returned](../bugs/restarts/stored-conflict-halts-own-chain.md) | Replies name the last committed block, and a quorum at the own one ends the halt. | `end_recorded_conflict_if_the_quorum_needs_the_own_vote` |
| [Blocks from a peer ended the retry of a replay](../bugs/sync/peer-blocks-end-replay-retry.md) | The retry follows whatever height has rested for 5 s. It continues the replay in the process: a new process would meet an earlier corrupt block again, and restart for ever. | `continue_replay_after_a_peer_has_supplied_some_blocks` |
| [The last blocks of a sole holder were unprovable](../bugs/sync/history-below-pruned-blocks.md) | The record above them is an anchor. | `fetch_blocks_between_the_last_signed_state_and_those_that_all_have_pruned` |
| An operator voted into a deleted log, and reported health | Each sync opens the segment's name and compares the length. A link count would miss a renamed directory. | `refuse_sync_after_the_active_segment_is_deleted_or_replaced` |
