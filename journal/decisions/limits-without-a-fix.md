# Limits that stay without a fix

## Problem

The manual listed losses, wrong answers and halts as limits. Each may stay one only after a failed attempt, or if it needs more than `f` faulty members,
or if no operator can tell it from a harmless case. A remedy that needs a new outside service or device is a feature, and is only recorded.

## Decisions

| Limit | Why it stays | Remedy that would be a feature |
|---|---|---|
| Administrators confirm over `f` restored disks, or trust them by a setting: a loss and two roots | Over `f` members are rolled back. A restored disk after a boot has the bytes of an intact one after a power loss. | A monotonic counter in a TPM, or a record in an outside store |
| A quorum resumes snapshots of its memory: the same | Over `f` members are rolled back, and every byte that they hold equals that of a pause. | That counter; a hypervisor's generation id |
| Administrators confirm a quorum's future clocks: future periods are signed | Over `f` clocks are wrong, and the inputs equal those after an outage until that date. | Authenticated time |
| Acknowledgments of a declared loss still verify | A loss needs over `f` lost disks, and an offline verifier has the same bytes before and after it. | Verifiers that load the proved exclusions |
| After a reboot of over two thirds, administrators must confirm | Over `f` members lack their witness, and cannot tell that from the first row. Resuming alone forked release 0.2.0. | The counter |
| A quorum boots with past clocks, which are then corrected: a halt until SIGUSR2 | Over `f` clocks are wrong. Refusing a time before the last block was considered: the operators then know that their time is wrong, but not that the next one is right, and a false step forward signs future periods. | Authenticated time |
| A suspended machine resumes beside rebooted peers: a halt until SIGUSR2 | Its inputs equal those beside peers that rebooted with future clocks. Beside [restarted processes](../bugs/restarts/backward-step-is-adopted-at-restart.md) it now resumes alone. | Authenticated time |
| An operator that boots with a slow clock confirms it to others, together with `f` faulty members | That makes `f + 1` wrong clocks. `status` now reports it, and a slewed clock or a paused machine too. | Authenticated time |
| A newcomer without data and witness arrives after the switch, and `f` other members are silent: a halt | See below. | A command by which its administrator states that it has never voted |

## A late newcomer without data and witness

It has the disks of a member that has voted and then lost its log and rebooted. Such a member may vote again only above a fence from a quorum of the others, so beside `f` silent members neither can.
That is `f + 1` faults, as for any wiped member. The registry resumes once one silent member returns, or by a restart document.

| Option | Why not |
|---|---|
| Register a fresh vote key at each start without a log | The registration needs a commit, and the commit needs this vote. If a newcomer arrives before the switch, it already passes its fence. |
| Record the first vote beside the secrets | A reboot may also have restored that directory, from the backup that follows `init`. Only its administrator can rule that out, and each first vote would then wait for the secrets volume. |
| Wait with the switch for every newcomer | One faulty newcomer could then block every change. |

`wait_for_a_silent_member_if_a_late_newcomer_has_lost_its_data_and_its_witness` shows the halt and its end.

## Without a known failure

The dealing variant has no security proof, and the Ed25519 and SHA-256 code has had no outside audit. Differential tests have found no differing verdict, so these remain [assumptions](../../docs/guarantees.md#assumptions).
The host of a wallet serves its code, and so can sign for its users; keys outside the page would be a feature.
