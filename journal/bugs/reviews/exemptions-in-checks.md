# Exemptions and medians in the checks

A model that wrote none of these checks went through what they excuse.

## Made stricter

| Check | Before | Now |
|---|---|---|
| Signed periods | Schedules required no missed period to be signed, and scenarios none after a state sync. | Every period with a block, also under pruning. |
| Checkpoints | The newest four of each operator were verified. | So is each that an honest operator publishes. |
| Lag in load tests | The median honest operator | The slowest one, with unchanged bounds |
| A pinned request under pruning | It could move after any downtime of its operator. | Only if that operator also lacks the block. |
| A reset of block time | Never drawn under pruning | Drawn. A jump that is already pruned showed a halt, which [`halts.public`](../restarts/pruned-fork.md#a-pruned-jump-of-block-time) ends: `reset_block_time_after_the_jump_was_pruned`. |
| The independent checker's `write_progress` | Excused any request that overlapped an outage | A write that a proof shows as committed needs its acknowledgment, for which the client keeps asking. |
| Its `checkpoint_backfill` | Excused all but the last 150 periods of an outage | Excuses only those without a known block. |

## Three failing schedules

Two show open bugs, which the checks now exempt, and one a fault of the schedule. All are among the fixed seeds.
Another model reviewed these changes.

- **2102994.** An operator was removed while offline, and all its peers had stopped, so it kept its share. This is
  the then open bug of `rejoin_without_identity_files_after_all_peers_were_replaced`. Like an isolated member, it now gets
  `peers.identity_files`, and must then erase the share.
- **2104233.** A removed operator still reported the root of a block that a later restart declared lost. The checker now accepts
  exactly such a root, and only from an operator that knows of its removal. The reviewing model objected that this
  exempts a wrong answer, so it [was fixed](../membership/removed-operator-reports-lost-root.md), and the exemption removed.
- **2108800.** A pinned request executed in a final block. The schedule noticed its operator's removal only
  100 s later, when all members had pruned the block. It now looks every 2 s.

## Kept

| Exemption | Reason |
|---|---|
| Periods may be late for 10 s after an outage. | Connections, the query for forgotten votes and an increased timeout need that time. `replace_faulty_leader_on_time_after_slow_votes` shows the open part. |
| The median of three seeds for proofs with slow operators | `prove_on_time_in_every_seed_with_slow_operators` is expected to fail. |
| A proof's latency counts the median honest operator. | A client asks further operators while it waits. |
| Checkpoints may vanish under pruning. | That is the setting's purpose. |
| Periods may end early by a clock step that operators followed, until every clock has been correct for the length of that step. | Steps of up to 2 s are followed by design. The allowance used to last for the rest of the run; the clock tests pass without that. Schedules draw no such step. |
| Schedules give `peers.identity_files` to an isolated operator before its start. | `refuse_reads_until_identity_files_name_the_new_peers` checks that it refuses current reads before, and signs afterwards. The simulator has no addresses. |

## Two suspicions that were no bugs

- **Refusals on a slow network.** With four simulated operators, `no_recent_block` applied for none of the time at one-way delays of
  400 ms, 22% at 600 ms, 40% at 700 ms and 95% at 1 s. A block is seven delays old when its successor executes. The
  refusal of a state over 5 s old is itself a promise, and the deadlines assume a healthy network. Named periods stayed
  provable: `refuse_old_state_but_prove_named_periods_on_a_slow_network`.
- **A late period while pruning is held.** A member asked for pruned blocks for 12 minutes, which held pruning for
  over 9. No period was late: `sign_on_time_while_requests_for_unsigned_blocks_hold_pruning`. That run has no model of the
  disk, so it does not show what removing the retained segments costs.

## Mutations

Five mutations of `scripts/check-mutations` were no longer caught.

| Mutation | Cause | Now |
|---|---|---|
| `prune-after-outage` | It still applied, but did not compile. | Rewritten |
| `fixed-deadlines` | With 0.7 cores, the mutant replaced no honest leader in the test's three seeds. | The test also runs with 0.6 cores, where the product replaced none and the mutant ten. |
| `seal-state-before-reset` | A second rule covers that test's case. | It removes both rules. A new unit test catches the removal of the first alone. |
| `small-window` | The mutant drained 64,000 requests a second, above the bound of 60,000. | The bound is 70,000; the product drains 80,000. |
| `forget-signed-block` | The new detection of a rolled-back guard file halted the mutant. | It removes that detection too. |

Each rule of the five double mutations was then removed alone. A test caught every one, so each now has its own mutation. `forget-signed-block` and
`fixed-deadlines` stay beside them, because only the pair fails the schedules or the load test.

The overload test got `minimal-window-scale`. Its bound on the lag has no single mutation, because the rules cover each other:
the longest lag is 1.2 s, and 2.0 s without the closed window, 1.6 s without its shrinking, and 2.3 s without both.
