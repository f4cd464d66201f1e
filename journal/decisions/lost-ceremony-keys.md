# An operator that cannot decrypt the next sharing

## Problem

A switch erases the old shares, and rested on reports that could be an hour old. Restores in between could leave less than a quorum with a new share.
That exceeds the fault limit, but the result was the permanent loss of the group key instead of a delay.

## Options

| Option | Verdict |
|---|---|
| Only fail `status` | Needed, and not enough: two machines can fail together. |
| Take a newly registered key for a withdrawal | Honest operators register keys during a ceremony for other reasons, and keep the old ones. |
| Let the operator refuse the final block and the handover | Chosen. In a refresh, a quorum for the switch then consists of members that can decrypt. It does not protect a change of members (see Limits). To the other members it is a crash, so no safety rule changes. Alone it leaves a ready refresh for ever, and leaders are replaced for it. |
| **That, and `WithdrawReport`** | Chosen from protocol version 5. |

## Rules

A withdrawal is final for its attempt, so a faulty member has one. Before the switch is ready, a withdrawal that breaks the quorum removes the agreement.
The attempt restarts after a member deadline, doubled for each attempt, if over `f` unready recipients have replaced their keys; otherwise the long timeout stays, so that
faulty members cannot restart a change whose newcomers still sync.

Once the switch is ready, voters may be ahead of execution, and a final block must still execute. The withdrawal therefore cancels the switch only at a multiple of 256 blocks, by the
rule that crates/consensus/tests/model/cancellation.rs checks for a change of members. The bound on a final block's height now applies to every switch.

## One definition of health

`ServingState::check_health` fails on every restriction except those of a non-member without a fault, so a new restriction fails it by default. `/readyz` had passed with `no_share`,
`vote_log_unconfirmed` and `restart_pending`, and `doctor` had only warned. `list_faults` adds what only the administrator sees, for both `status` and `doctor`.
A failing escrow or archive does not fail `/readyz`, because a load balancer would then remove an operator that serves.

## Limits

In a change of members, those that leave count toward the quorum for the final block, and a newcomer has no vote to withhold. From version 5, voters therefore
[poll the recipients](../bugs/membership/switch-rests-on-old-reports.md).

If over a third lose their keys between their votes for the final block and the handover, the registry halts with the old shares intact. It then needs `escrow restore`, or a restart that abandons that block.
Under protocol version 4 a refresh that no quorum can decrypt stays pending, with frequent changes of the leader, until version 5 is active.
