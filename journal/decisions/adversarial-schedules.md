# Adversarial schedules

## Problem

Release 0.1.0 passed 100,000 seeds, and reviews by models then found several ways for a minority to
halt it. The scenarios could not reach them. They last seconds, while the limits were hundreds of
blocks. Committees kept their size, newcomers were honest and had vote logs, and faulty operators
mostly kept voting to the end, which hid an honest operator that was stuck. One check could not fail:
it compared a proof's period with itself.

## Choices

- **Small limits, not long runs.** The scripted halt needed 205 uncommitted blocks and 81 s. With pages
  of 3 blocks, a few failed views suffice.
- **One choice for each kind of message and recipient,** kept for a whole step. Independent choices
  for each message were not measured; they remain as a loss rate of 10% in a quarter of the policies.
- **The faulty operators stop for good.** Every honest operator is then needed, so a stuck one halts
  the run.
- **An interrupted broadcast.** With policies alone, at most one of 1,000 seeds resembled the halt at a
  committee switch. It needs one message for one recipient, and silence afterwards. Stopping the faulty
  operators inside a broadcast of a random kind, while one honest operator loses another random kind,
  gives 3 in 1,000.
- **Responses of valid parts.** A review by a model found that a surplus valid batch in a response
  crashed its recipient. Flipped bits had never passed the parser, so policies now substitute parts.
- **Real dealings.** Field arithmetic of BLS12-381 takes over 60% of a schedule's CPU time. A fake
  dealing would hide the code where two key defects were, so one seed in eight is a schedule instead.

## On the code before the fixes

The schedules of `a7be404` ran on the product code of `4e5cec4`, which precedes the fixes of catch-up
and of the newcomers' probe. Its constants were edited: pages of 2 to 3 blocks, and a commit distance
of 3. The checks of acknowledgments and of former members' shares were off, so that only halts count.
No seed has a script.

| Defect | Seeds | Rate | Evidence of the cause |
|---|---|---|---|
| Catch-up needs a certificate within one page | 27, 134, 145, 235, ... | 16 in 1,000 | A member stays behind. They pass in the control. |
| A final commit is shown only to an operator that lacks a batch | 9, 303, 766 | 3 in 1,000 | One operator has committed one block more than it executed. They fail in the control too. |
| Newcomers' claims count as those of members | 7, 34, 63, 65, ... | 22 in 1,000 | Members have dropped their state. They pass in the control. |
| Newcomers with empty disks cannot vote | 4, 17, 52, 64, ... | 11 or more in 200 | The new epoch commits nothing. They pass without empty disks. |

The first three rows ran without empty disks. The control repeated their 41 seeds with two changes
together: pages of up to 200 blocks, and claims only from members. The rows are therefore separated
by their symptoms. Eight more seeds failed because the checker compared acknowledgments with a model
that was still behind.

## What they found afterwards

- **Pruning after a signing outage** (10 in 4,000, such as 616 and 902). Results are signed at a client's
  request. Operators kept the blocks until the missed periods were signed, and then pruned them within
  seconds, so executed requests were never acknowledged. They now keep them for another 60 s.
  That first fix was incomplete, because a restart forgot it (4763). An unusually long log now restores it.
  Some of those seeds also needed a client that kept asking a stopped operator, and passed without the
  fix once clients failed over. Seeds 1492 and 3549 did not. `tests/pruning.rs` replaces them as the test.
- **Not fixed** (1208 and 2056, among those 10). If all operators prune, those that start from a snapshot
  fetch no blocks below their oldest one. When they are needed for a quorum, a block that is still unsigned stays so.
  Its requests have executed and proofs show their effect, but they get no acknowledgment. The check
  exempts this case. A fix would have operators sign a digest that the `blocks` tree proves.
- **A member that knows no remaining peer** (5847). It was offline while all three others were replaced, and
  those then stopped. It cannot authenticate the newcomers. The runbook has its administrator set
  `peers.identity_files`, and the simulated one now does so before the start, only in that case.
- **A checkpoint that only former members held** (2177), after three of four were replaced. The seed passes
  since `1f72b33`, a fix of the backfill that was written without it. The cause was not isolated further.
- **An exemption that was too wide.** At first it covered every operator that had skipped a block. The
  removal of the pruning fix then survived 2,000 seeds. It now covers only newcomers and lost data.
- **A missing check,** found by reading: nothing compared signed periods with the true time.
- **Errors of the simulator.** It passed the stepped wall clock to admission, where the node passes the
  protocol time. Its clients could not fetch an acknowledgment older than the result window.
- **An error of `scripts/check-mutations`.** It counted a mutation as caught by seed 616, which failed
  without the mutation too. It now repeats the seed on the original code.

## Mutations

At `7e2e04e`, `scripts/check-mutations` caught all 26 in about 9 minutes on 8 threads: 19 by seeds and 7 by
named tests. The slowest were pruning after an outage (seed 1492) and a certificate within one page
(seed 487, and 1324 at another commit).
