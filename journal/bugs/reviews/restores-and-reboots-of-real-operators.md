# Restores, reboots and restart documents on real operators

## Problem

Activation, the handover, the witness and the ancestry rules were each model-checked alone. A model that wrote none of them tested their
combinations on 4 to 7 operator processes: debug builds, 64 receipts, loopback, and a shared machine of 32 cores with a load average of up to 350.

## Method

- **Record.** Four clients send transfers all the time, and each operator's status and checkpoint are read four times a second. The check verifies every signature
  under the first key. It requires one root for each period and each height, real-time order, and every acknowledged transfer at every ready member, except those that a document declares lost.
- **Cases.** 54 scripts follow the runbook: restores with and without a reboot, rolling reboots, halts at a final block, documents of every kind, pruning, newcomers, wrong clocks, and
  upgrades from the binaries of protocol versions 1 to 3. A reboot deletes the witness. A backup copies a process under SIGSTOP.
- **Random episodes.** Each may start a change of members, kills some operators, and restores, wipes or reboots them. Administrators confirm only disks that were not restored,
  and draft a document only if that fails. An episode fails if it needs more help than the manual says.
- **Mixed load.** The earlier generator of all operations, with its model of the ledger, and with reboots and restores as further faults.

The scripts are not in the repository. Each fix has its own test.

## Findings

| Trigger | Effect | Runs | Fix |
|---|---|---|---|
| After a loss of unknown height, a quorum restores the same backup, starts once with a past clock, and applies the old document | Fork: 33 and 11 periods with two roots | 2 of 2 that reached the trigger | Applying confirms only a document that was endorsed under this witness |
| The same with a reset, and right clocks | Fork: 11 periods | 1 of 1 | The same |
| The same, and the quorum endorses the old reset again | Fork: 11 periods | 2 of 2 | An unconfirmed operator refuses a reset from before its report |
| `witness_file` is set, and a restore brings back the earlier configuration | Fork without a reboot: 5 and 4 periods | 2 of 2 | A start removes the witness at an earlier path |
| An absent, rebooted operator follows a restart beside a holder of the lost blocks | It installs a lost snapshot, reports lost roots and halts | 3 of 8; none of 9 after the fix | See below |
| Pruning operators restore their data without a reboot | Halt: no snapshot reaches the height of the witnessed vote | 1 case, 2 random seeds | Only the round of that vote counts |
| A quorum is restored and rebooted at a final block | No document can be endorsed | 1 of 2 cases, 1 random seed | The draft declares a loss |
| Two of four reboot after a document with a final base | Halt until an administrator confirms | 1 of 1 | Members that have applied it confirm others |
| An operator boots with a leading clock, and its first request for the time waits for a connection | It stays unconfirmed; two of four halt the simulator | 2 of 2 | The comparison continues until it is confirmed |

**The lost snapshot.** A recent block replaced the quorum's reports with nothing, so the restart bound fell to the signed block. An operator that abstains
does not record its restart there. The model had missed it, because it committed and recorded a block in one step. With two steps it finds the fault in 10 steps.
A current operator's bound is now the consensus epoch that it has reached. The searches grew to 1,362,720 and 215,456 states.

## Runs

| Build | Cases: passed, failed | Random seeds: passed, failed | Mixed load |
|---|---|---|---|
| Witness, before it was merged | 1, 5 | | |
| `1cddc2ae` | 31, 15 | 3, 5; 4 were interrupted | |
| `28e1e138` | 1, 2 | | |
| `0da4eb12`, with the ancestry rules | 28, 3 | 12, 2 | |
| `940e4454` | 17, 4 | 12, 0 | 2 passed; 1 halted as the first row below; 1 with all operators pruning had requests of unknown outcome |
| `4583d925` | | 5, 0 | |
| `60ef8e0d` | 56, 3 | | 1 passed |
| The last fix, before its rebase | 8, 0 | | |
| `4e19d445` | 54, 1 (step 1 left out, as below) | 3, 0; a seed that had halted with pruning recovered, but its record was not checked | |

Failures that were no faults of the product:

| Expectation of the script | Behavior |
|---|---|
| A third or more can restore their data and reboot without help | They stay at `vote_log_unconfirmed`, and need a document, as the manual says |
| A ceremony ends within 60 or 80 s | It waits for its deadlines after a member's secrets were restored; signing continues |
| A proposal succeeds just after a loss | Requests can fail for 60 s |
| A member whose former peers are all down rejoins | It needs `peers.identity_files` |
| Step 1 of the runbook can be left out | Operators without the base refuse; or the draft abandons a final block, which cancels the change |
| Members that have recorded a final block and lost their data endorse | The runbook has them remove `signed-block.public`, which then worked |
| A holder of lost blocks from release 0.1.0 rejoins by itself | It shows `conflicting_chain` until step 6 is repeated |
| Others | The scripts misread a file header and the status of release 0.1.0, and counted a deliberately future period as early |

## What the runbook leaves unclear

- If a third or more restore their data and reboot while the others are intact, the draft prints `LOST` and the runbook asks for a newer copy. The intact members have every block, but nothing says so.
- After a restore of a backup from before a restart, the runbook forbids that copy but the commands gave no sign of it. Three of the forks began there.

Not tested: Byzantine members during a restart document, real reboots and containers, ZFS, archives, and more than 7 operators.
