# The witness

## Problem

Release 0.2.0 detected a restored secrets directory by file times. That missed volume and machine snapshots by design, and a
restore on ext4 without birth times by accident: both gave two roots for one period. It also reported false copies after a
power loss on ZFS, after `chown -R` and under Kubernetes' `fsGroup`. The detection had grown to three files, a table of life cycles
and a wait of 5 s. A quorum that booted with a future clock signed future periods, because `clock.json` ended with the boot.

Without state outside the disk, a restore and a power loss give an operator the same inputs. So something has to be kept elsewhere.

## Options

| Option | Result |
|---|---|
| More file times: the inode generation, synced records | Not built. It cannot see a snapshot, and each file system needs its own rule. |
| A record in S3 | Not built. It puts an outside service before every acknowledgment. |
| A record on tmpfs; without it, 67 confirmed members | Not built. With 33 members down, every reboot needs an administrator, and a power loss needs 67. |
| A record on tmpfs; without it, 34 confirmed members | Built, with the changes below. 66 operators can reboot unattended. |

## What the model check changed

The planned rule was: the witness holds the signed block, the last endorsement and a flag for "has voted". After `f + 1` answers, lock on
the highest certificate, adopt the view, record the latest signed block and honor reported endorsements. Working through
messages in flight gave five counterexamples without any Byzantine member. Each is now a mutation that the search refutes.

| Planned | Counterexample | Rule now |
|---|---|---|
| The witness has no vote state | Two operators restore their logs without a reboot, and vote against their locks. 6 steps to conflicting commits. | The witness has the whole vote state. |
| Answers count at once | Two operators vote for a block and are restored. The two others confirm them, and one of those then votes for the delayed proposal. Its certificate commits a block on which only one operator is locked. 9 steps. | A member confirms only once every proposal from before the asker's start has expired there. |
| Lock and view suffice | A restored leader proposes a round again, and restored voters certify it a second time. 9 steps. | The operator skips the rounds up to its fence. |
| Sign after the first answers | Two operators endorse a document and are restored. The others confirm them, and only then does one of those endorse. The document is complete and omits what the three have signed meanwhile. 12 to 14 steps. | Signing waits until `f + 1` confirmers have a signed block above the fence. |
| A final block needs `f + 1` of the newest committee at once | None for safety, but that committee cannot start before the handover, which needs the rebooted members. | A shared final block allows the handover only, and the next committee confirms again. Keeping that confirmation is refuted. |

The last row is a deadlock found by reasoning, and only its weakening is in the model.

Two planned rules turned out to be redundant:

- The operator need not record a signed block of its own. `f + 1` members have one above the fence at each confirmation, so that many are always either unconfirmed or cover every earlier commit.
- Reported endorsements need no field. An endorser records no new block, so it cannot complete a confirmation. I expected the mutation "an endorser confirms"
  to fail, and it gave the same 11,775 states. The condition stays, because it keeps a rebooted operator from voting on an abandoned chain, and a report that
  had to be honored would have let one Byzantine member block every confirmation.

### Votes in flight without clocks

I tried for a while to avoid the expiry of proposals, because it makes safety beyond the fault limit depend on clocks.

- A promise by each confirmer to skip the asker's rounds ends the view at every reboot, and at every request of a Byzantine member.
- Waiting until the confirmers have passed the fence by themselves works for votes. But a forgotten `NewView` can then open a later view that the fence does not cover, and
  each repair moved the problem one message earlier, to the complaint.
- A leader that drops old votes by its own monotonic clock needs a bound above the slowest round, which is 77 s with the largest timeout.

Voters already refuse blocks over four timeouts old. Using that costs 2.9 s after each reboot, and one field that keeps the bound from growing.
My first version waited for four of the *current* timeouts. In seed 3100711 a faulty member complained without voting while the quorum needed the rebooted one, so the timeout grew faster
than the uptime. A confirmer now applies the configured timeout, but only once for each asker between two commits, because each time can cost a slow proposal.

## Where the file is

The first idea was one file for each identity key. Copies of one test registry would then share it. One file for each directory lets an operator
move from directory A to B and back to its stale witness. The name has both, and a start removes the witnesses that share one half.
That rule broke five upgrade tests, which start copies of one fixture in parallel; they now set `witness_file`.
A test of real processes then forked a registry by restoring a `config.toml` from before `witness_file` was set: the witness of `init` was still confirmed. A link beside the default path now names the path in use, and a start removes the previous one.
`init` writes no `witness_file` into the configuration, so that the default follows the user who runs the node.

The record is read, edited and written under `flock` at every update. That needs no second copy in memory, and lets `restart accept-secrets` confirm a running node.

## Restart documents

At first, applying a document confirmed an operator if its excluded periods reached the time at which the witness was found missing. A model that tested real
processes forked that: a quorum restored the same backup a second time, started once with a past clock, and applied the old document again. 33 periods got two roots.
Now only a document that the operator has endorsed under its present witness confirms it, and it endorses only after a report of its own.
A document that also resets the time excludes future periods, so it passed that check when administrators endorsed it a second time. It must now resume no earlier than the report.

The same tests found two halts at a final block. Operators that had applied a document with a final base stayed `restart_pending`, and confirmed nobody; they now do.
And such a document can declare no loss, so unconfirmed operators could never endorse it. `draft` now chooses a loss in that case.

## Clocks

A member's time now matches within 250 ms plus half the round trip, in place of 1 s, and a block alone no longer ends the comparison. My first version
moved the origin at every match, and `add_up_small_steps` showed that steps of 900 ms then stopped adding up.
On real processes the first request waited 800 ms for its connection, so the time that was taken over stayed 430 ms ahead, and no member confirmed it. The comparison now lasts until a quick report has matched and the operator is confirmed.
I also tried on paper to hold a restarted process to 250 ms of its witness. A correction of 0.25 to 2 s while all processes are stopped would then be ignored for good, so it keeps the 2 s of a running one.

## Costs

- A rebooted operator votes after 3 s and signs up to 2 s later. If its vote is needed, the skipped rounds cost one view change.
- After a reboot of over two thirds, and at the upgrade, over a third of the administrators must act. Release 0.2.0 resumed by itself, and forked if those disks were snapshots.
- A joint restart of the processes no longer waits up to 5 s for absent members.
- Each vote and each signed block adds one locked write of 1 KiB to tmpfs.

## Tests that changed

- The reproduction scripts that upgrade from 0.1.0 now run `restart accept-secrets`. `restart-below-snapshot` found a fault: the height of a vote that only the witness had kept restored operators from fetching a lower snapshot.
- Tests that fork on purpose now restore the witness too, as a snapshot of the memory does.
- With the 5 s wait gone, a restart resumed early enough that the simulator's verifier asked a Byzantine holder for an excluded period. Such proofs verify by design, so the checker skips them, for Byzantine operators only.
- `catch_up_by_blocks_after_a_snapshot_that_is_outdated_at_its_arrival` failed in 5 of 12 seeds, and in 2 of 12 without the new time messages. A fresh snapshot counted as a current state before any peer was heard. It now needs one further block.

## A schedule beyond the fault limit

Seed 40018185 halted. In a committee of five, one newcomer was faulty. The other had an empty disk and had rebooted, and reached the switch
late. Without its log and its witness it equals a member that has voted and lost both, so it abstained as a second fault. The schedule
had not counted it. It now reboots such a newcomer only if the next committee has a fault to spare, and counts it like a wiped member.
Empty disks without a reboot, and reboots with a disk, still occur beside `f` faulty members.
