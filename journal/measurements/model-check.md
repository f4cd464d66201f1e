# Model check of the consensus rules

## Problem

Consensus departs from published HotStuff-2 in four ways: rounds are (view, index) under a stable
leader, a leader may open a view up to four times, an operator with a lost disk rejoins behind a
fence, and committees change at a final block. None of these has a published proof.

## Options

| Option | Result |
|---|---|
| Explicit messages, leaders and timers | Not built. A rough count gave over 10^8 states for two views. |
| stateright | Not used. With no actors or liveness properties left, the search is 40 lines. |
| An implicit Byzantine operator that leads every view and signs everything | Chosen. It allows every behavior of a real leader or network, and needs no message state. |

The model calls the production functions `check_vote`, `compute_fence` and `try_pass_fence`. A first
version with the rules written out from their prose reached the same numbers of states.

A block is its round, its parent's round and a final flag. That is exact as long as a round has one
certificate, which is itself an invariant. The other invariants are agreement of executed chains
and "no operator contradicts a vote that it really sent", which is kept outside the operator's disk.

One search with all features on is too large, so each has its own bounds. In all of them, at most
two blocks have a vote and no certificate. States are compared by a 64-bit hash.

| Search | Bounds | States | Refuted mutations (steps of the shortest trace) |
|---|---|---|---|
| Agreement | 3 views, indices 4 to 5 | 258,743 | quorum of 2 (4), no lock (10) |
| Repeated openings | 2 views, indices 3 to 5 | 205,531 | non-consecutive commit (10) |
| Restart | 2 views, indices 4 to 5, 2 power losses | 41,496 | send before write (2) |
| Fence | 2 views, indices 4 to 8, 1 lost disk | 372,273 | no fence (3), no abstention (9), no margin (12), no `NewView` quorum (13) |
| Handover | 2 epochs, indices 4 to 7, 1 lost disk | 686,312 | descendants executed (12), switch ends amnesia (9) |
| Newcomer | As before, but a newcomer replaces a member and alone loses its disk; one block without a certificate | 143,685 | the final block passes any fence (13), a fence from `f + 1` replies (17), a fence that outlasts its process (16) |

Three openings per view (indices 2 to 4, 2,771,851 states) also passed; it takes 20 s and is not in
the test suite.

## Restored operators

`restore.rs` searches one outage of four honest operators, in which each keeps its disks, restores its data, or restores its
secrets too, from any earlier times. Leaders propose anything in 2 views at indices 4 to 6, and the votes of a certificate are one step.
No block may commit that conflicts with one which the group had signed.

| Certificates before the outage; in all | States | In the test suite |
|---|---|---|
| 2; 5 | 129,604 | yes |
| 3; 3 more | 9,463,099 | no: it takes 85 s with its mutations |

Both refute six mutations: a vote below the signed block (10 steps), an unnoticed copy (10), one reply confirms a copy (12),
an authoritative reply from below the signed block (13), one without that block's certificate (13), and no lock on the
replies (12). The last two [were the production rules](restore-rules-model-check.md).

It calls `check_vote` and `covers_signed_block`; the counting of replies is written out. It leaves out how files show a copy, an
epoch switch, a second outage and Byzantine members. One of those can be the only signer among the `f + 1` repliers, so
the rule does not hold if they and the restored operators are over `f` together.

## Findings

- The rules are safe with one Byzantine operator and one lost disk together, which is one fault
  more than the design promises.
- Amnesia must survive an epoch switch, and the new epoch needs its own fence. Otherwise an operator
  that voted in epoch 1, lost its disk and replayed epoch 0 votes again in epoch 1.
- Wrong guess: a fence of "highest certificate + 1" should be unsafe. It is not (370,293 states),
  because the lock taken after a commit above the fence excludes one more round. A margin of 0 is
  refuted. The protocol keeps 2.
- Limit: two disks lost one after the other beside a Byzantine operator break the fence in 26 steps.
  The first operator forgets that it sent `NewView`, so it reports too low a view to the second,
  which then votes twice in an opening. This exceeds the fault limit, in which an operator with
  amnesia counts as faulty. A fence one view higher would close the gap, but would force a leader
  change for every lost disk. A test keeps the trace.

The model says nothing about liveness; the simulator checks that.
