# An epoch ends by a signed handover

## Problem

The commit certificate of a final block ended an epoch, but restart documents protect only signed blocks. A faulty leader could withhold
that commit, let the others abandon the block, and reveal it later. [Five local rules](../bugs/membership/withheld-final-commit.md) had failed against that.
The workarounds were `successor.public`, a confirmation of each restart by the next committee, requests for certified descendants and a
voting rule for undone cancellations. They left two halts and two losses. One of them also caused all 21 known failing seeds: it requested
four descendants, and those seeds have pages of three blocks.

## Decision

[The rules](../../docs/protocol/handover.md) make the end of an epoch a third phase, whose vote is recorded in the signed block.

| Choice | Rejected | Why |
|---|---|---|
| A quorum's vote keys | The group key | Epoch 0 has none. Members without a share would count as faulty in the very switch that repairs them. The log and catch-up would need a new record, whereas a vote in a reserved round is an ordinary certificate. A snapshot already gives others group-signed evidence. |
| All members combine | A further round under the leader | A leader could withhold it, and it would have to work without vote logs after a document. |
| An endorsement, and then the handover | The endorsement as the handover | It forks in six steps: the endorsers still apply a later document that abandons the block. |
| A final base needs its commit | A certified final block | By reasoning: another branch may have committed a cancellation, whose votes are lost and whose recipients have erased their shares. |
| The child of the restart block cancels | The restart block, as first specified | A complete document can be superseded by one with the final base. Its followers would have erased the next committee's shares. |
| The cancellation starts the next attempt | No ceremony | Recipients erase a share only when a later attempt exists, and attempt numbers would repeat. |
| The member stops voting and locks on the commit | Consensus continues | Later votes overwrite the lock, which is the only durable copy of the commit that a document needs. The lock may thus decrease, but every certificate from that round on names the same block. That step is argued, not searched. |

The leader still defers a final block while the next committee is unreachable. That rule is about liveness, and the handover does not replace it.
A chain that an earlier release has restarted may hold a ready refresh without shares, so the block that activates version 4 cancels in such an epoch too.

## Model check

`crates/guard/tests/handover` runs `ChainGuard` itself: three honest members, one Byzantine, three documents, crashes, lost data, and a write of the
final block that is in progress when a restart commits. It has 3,760,281 states up to symmetry, both with and without declared losses. No state
lets both committees sign, and from each the honest members resume by applying the latest document and endorsing one more. Eleven mutations are refuted.
The checks of `StoppedOperator` before the guard's are restated, and restart blocks are siblings there; their ancestry is in the model of consensus.
The search of the cancellation now lets Byzantine reports hide erased shares, and refutes the rule of version 3 (332,573 states).

## Cost

Simulator, no load, five regions with one-way delays of 0 to 40 ms, writes of up to 6 ms. The time runs from the final proposal to the first proposal
of the next epoch, over 8 seeds. The baseline is the same binary with blocks of an earlier release, whose other registry id can change the leader.

| Operators | Without, median (range) | With |
|---|---|---|
| 4 | 159 ms (88 to 165) | 182 ms (179 to 190) |
| 7 | 162 ms (91 to 163) | 202 ms (169 to 210) |
| 10 | 195 ms (187 to 199) | 243 ms (210 to 247) |

Each member sends three short messages to every other one for each switch. A restart now costs a pending change of members, and its newcomers their ids.

## Failures on the way

- The first version stopped all timers with the votes, including the one that refills the budget for responses. A lagging member whose signature was
  needed then never caught up. 4 of 800 seeds with a change of members halted.
- The first measurement showed the handover 200 ms *faster*. The leader no longer broadcast the commit of an old final block, so the baseline waited for catch-up.
- A model that tested real processes found two halts. `draft` chose a final base although a restored quorum can endorse only a loss. And members that
  had applied such a document counted as pending, so they confirmed no rebooted one.
- `remove_stored_exclusion_of_a_superseded_document` had passed only while a snapshot from before the restart was still offered.
- The record of an applied final base raised the ancestry bound to a restart number that no block has, so a lagging member fetched nothing.

## An upgrade that interrupts a switch

Seed 1000700419 halts. A final block of an earlier release has no handover, so fetching it needs replies from a quorum of the previous committee until the
next one has signed. Accepting it without them would let an absent operator follow an abandoned one again.
Release 0.2.0 resumed in that case, so it is a regression. It needs over a third of the previous committee to stop, and stands among the assumptions.
`fetch_final_block_of_an_earlier_release_only_from_a_quorum_of_its_committee` shows the halt, and that one removed operator ends it.
Step 1 of the upgrade therefore waits until every member
has the last switch. The schedules had upgraded at any moment, against that step, and now wait as it does. Until then former members stay
honest, because the simulator runs the blocks of an earlier release under the present rules of catch-up.

## A schedule that restores all backups during a handover

Seed 20024113 restored every member's data after three had signed a handover, and before any had switched. No data held the final block, so they
refused the document, which is the documented limit. The schedule lacked the runbook's step for that case. It now removes the records of endorsers whose document must abandon that block, and still
requires the restart to succeed without a fork. Wiping disks instead, as it does after a completed switch, would have skipped the case.
