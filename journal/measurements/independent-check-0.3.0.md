# Check of the promises of release 0.3.0

This is a review by a language model that wrote none of the product. It is no outside audit.
It found no loss, fork or wrong answer. On `fe93a0bd`, one period was late within the limits, by a known issue.
**The deadline of B5 is not confirmed for the two later commits**: their runs lacked CPU time and had many late periods, and one halted beyond the fault limit.

## Promises

The brief is the source of B1 to B6. The last column names the record that was checked: the load drivers' *histories*,
the *recorder* of `packages/checker`, or the *lifecycle* client [below](#method).

| | Promise | Source | Checked in |
|---|---|---|---|
| B1 | An acknowledged transfer is never lost or reordered. | [guarantees](../../docs/guarantees.md#promises) | all three |
| B2 | Honest operators report the same root at the same height. | the same | histories, recorder |
| B3 | No period has two signed roots. | the same | all three |
| B4 | Every checkpoint verifies under the original key, also after a replacement, and proofs match committed state. | the same | all three |
| B5 | Each period is signed within 5 s of its start. A partition delays, and never forks. | the same | histories, recorder |
| B6 | A restarted, wiped or restored operator signs and serves again. | brief | recorder |
| G1 | Periods that an outage missed are signed afterwards. | [guarantees](../../docs/guarantees.md#promises) | histories, recorder |
| G2 | Members confirm an operator that has lost its witness, also with a restored disk. | [guarantees](../../docs/guarantees.md#assumptions) | recorder, logs |
| G3 | An operator proves the last 32 periods, and fewer after a restart. | [guarantees](../../docs/guarantees.md#proofs-of-past-periods) | the content of such proofs; not their availability |
| V1 | A block proof by nonce includes every request that was acknowledged before the call. One after a write includes that write. | [verifying](../../docs/verifying.md#two-kinds-of-proof) | all three |
| V2 | A current checkpoint proof includes every request that was acknowledged before the call. | [verifying](../../docs/verifying.md#client-reference) | lifecycle |
| V3 | A retired receipt has a valid proof, never changes, and takes no operation. | [verifying](../../docs/verifying.md#checks-and-error-codes), [history](../../docs/history.md#receipts-over-the-years) | lifecycle |
| V4 | A request has one outcome at any age. `expired` means that it never executed, and a refused one never applies. | [verifying](../../docs/verifying.md#client-reference) | all three |
| V5 | Only a valid signature of an account's current key moves its receipts. | [README](../../README.md), [verifying](../../docs/verifying.md#what-is-proved) | lifecycle, recorder |
| V6 | A lying operator cannot change a client's answer. | [verifying](../../docs/verifying.md#what-is-proved) | all three |
| V7 | Every verifier gives the same error codes, and the page its four verdicts. | [verifying](../../docs/verifying.md#checks-and-error-codes) | not checked |
| D1 | A deal commits in one block or not at all, and only with every leg's signature. | [deals](../../docs/deals.md#deals) | histories, recorder |
| D2 | A locked receipt shows the pledgee 4294967294, and does not move before its deadline. | [deals](../../docs/deals.md#paying-safely) | histories: the state, without attempts to move it |
| D3 | A delegate signs only its operations. | [deals](../../docs/deals.md#delegates) | recorder |
| D4 | Daily limits, withdrawals and consent hold, and a rotation deletes delegates. | [deals](../../docs/deals.md#delegates) | not checked |
| L1 | A pledged receipt does not move, and only its pledgee releases or enforces it. | [lending](../../docs/lending.md#collateral) | all three |
| L2 | A portfolio has every active receipt of its account, also when it is streamed. | [lending](../../docs/lending.md#portfolios) | histories, lifecycle |
| L3 | A title has every operation on a receipt and on those that it was split from. | [lending](../../docs/lending.md#titles) | lifecycle |
| L4 | A request proof has the true outcome, and the feed omits no change. | [lending](../../docs/lending.md#requests) | lifecycle |
| L5 | A suspension ends collateral, and a tracker reports it. | [lending](../../docs/lending.md#keeping-a-database-current) | not checked |
| R1 | An act needs two officers. A hold is immediate, a lift restores holder and pledgee, and a transfer follows the exact delay. | [registrar](../../docs/registrar.md#acting) | recorder |
| R2 | Voiding, replacing keys, and the end of a lock by a hold. | [registrar](../../docs/registrar.md#acting) | not checked |
| H1 | Nothing is deleted by default, so an honest operator never denies an executed request. | [history](../../docs/history.md) | lifecycle |
| H2 | With `prune_history`, old blocks are deleted and old queries fail with `period_expired`. | [history](../../docs/history.md) | one run |
| H3 | The archive, the bulk directory and the recovery from a full disk. | [history](../../docs/history.md#an-archive) | not checked |

## Method

Each local run had `vidalia-testbed run` on loopback, with data on tmpfs and 64 bytes of terms. Three clients wrote disjoint receipts:

- The **load driver** sent transfers, pledges, swaps and locked sales. A new checker with its own ledger model read its history, beside the testbed's.
  The JavaScript and Python packages streamed the portfolios of the busiest accounts, which the same model checked for content and omissions.
  After each run, all operators restarted, every written receipt was proved again, and up to 1,180 requests were looked up.
- The **recorder** of `packages/checker` ran unchanged, except that it chose only active receipts.
- The **lifecycle** client used the Python package. It opened accounts, rotated keys, wrote with old keys, split and cancelled receipts, and hid forged signatures in batches of valid ones.
  It sent requests that expired within 150 to 1,200 ms, and fetched titles, feeds and portfolios. It asked single operators for executed requests, and for receipts that had moved to disk.
  From run 10 on, it also asked for past checkpoints and compared the honest operators' listings, feeds and titles.

The new checkers are scripts outside the repository. Each run also corrupted its own records in up to 18 ways: a lost or reordered write, a commit called expired, a second root, a false signature,
a stale or altered proof, an accepted forgery or old key, a changed retired receipt, and omissions from portfolios, titles, feeds and history. Runs 4 to 8, 10, 11, 13, 14, 17 and 20 caught all 18.
Others lacked some kinds of record. Run 15 missed an emptied portfolio and run 19 an emptied feed, which was not analyzed.

A preloaded library hid AVX-512 from every second operator, or from three of four in an overload. So one committee mixed both signature verifiers and both hash kernels, as a profile confirmed.

A *mixed* schedule has 600,000 receipts, of which 60,000 are active, 1,000 writes a second with 10% deals, a snapshot every 20 s and an ordering rate of 10,000.
It draws these faults without repetition until all have run, one every 12 to 40 s, each of `f` operators unless stated:

- two kills in a row; a pause; a partition; a slow CPU and disk, then a kill; flipped bits on disk;
- a wipe of `max(1, f - 1)` and a kill during the rebuild, while another lies to peers;
- a reboot that loses the witness; the same with an old disk; a replacement;
- lies to clients with invalid shares and lanes; faulty leaders that withhold shares; equivocation;
- 1,500 failing requests a second at one honest operator, while faulty ones flood and withhold votes;
- a kill of all; a partition in halves. Only these two exempt deadlines, until 10 s after their end.

An *overload* schedule pins four operators to one shared core, with 1.2 million receipts and 9,000 writes a second that expire after 8 s and are renewed. One operator is killed, one rebooted and one wiped meanwhile.
That breaks the assumption on CPU time, so its late periods are listed but break no promise. The *pruned* schedule adds `prune_history` and a snapshot every 6 s.

## Runs

The machine had 32 cores, and other builds and tests ran on it throughout. Lag is the largest among periods with a deadline, whose limit is 3,000 ms. No run had a violation of safety.

| Run | Commit | Schedule | Operators | Seconds | Driver's commits | Load average | Lag (ms) | Late periods |
|---|---|---|---|---|---|---|---|---|
| 1 | `0307f254` | mixed | 7 | 110 | 105,012 | 71 to 150 | 741 | 0 |
| 2 | `0307f254` | overload | 4 | 130 | 703,032 | 75 to 150 | 6,286 | 2 |
| 3 | `0307f254` | mixed | 10 | 300 | 288,098 | 48 to 282 | 1,907 | 0 |
| 4 | `fe93a0bd` | mixed | 4 | 330 | 316,782 | 38 to 240 | 402 | 0 |
| 5 | `fe93a0bd` | mixed | 7 | 330 | 316,817 | 38 to 240 | 1,352 | 0 |
| 6 | `fe93a0bd` | overload | 4 | 140 | 1,170,167 | 128 to 240 | 2,757 | 0 |
| 7 | `fe93a0bd` | mixed | 10 | 600 | 576,655 | 36 to 250 | 1,017 | 0 |
| 8 | `fe93a0bd` | mixed | 13 | 600 | 576,726 | 34 to 250 | **4,228** | **1** |
| 9 | `fe93a0bd` | 100 machines | 100 | 60 | 1,943,184 | | 1,143 | 0 |
| 10 | `fe93a0bd` | mixed, registrar | 7 | 60 | 56,878 | 71 to 153 | 247 | 0 |
| 11 | `fe93a0bd` | mixed, registrar | 7 | 330 | 316,936 | 10 to 494 | 2,579 | 0 |
| 12 | `fe93a0bd` | pruned | 4 | 240 | 1,346,736 | 10 to 394 | 6,074 | 7 |
| 13 | `60079ee5` | mixed | 4 | 330 | 316,744 | 148 to 535 | 18,251 | 11 |
| 14 | `60079ee5` | mixed, registrar | 7 | 330 | 309,732 | 132 to 535 | 12,087 | 9 |
| 15 | `60079ee5` | overload | 4 | 140 | 570,855 | 148 to 303 | 6,066 | 7 |
| 16 | `34117b76` | mixed | 4 | 330 | 169,492 | 76 to 163 | halt | 4, and all from second 175 |
| 17 | `34117b76` | mixed, registrar | 7 | 330 | 315,636 | 105 to 163 | 28,763 | 32 |
| 18 | `34117b76` | overload | 4 | 140 | 181,574 | 138 to 163 | 4,799 | 2 |
| 19 | `34117b76` | the start of 17 | 7 | 170 | 162,684 | 76 to 133 | 14,838 | 7 |
| 20 | `34117b76` | the start of 16 | 4 | 200 | 191,673 | 78 to 133 | 10,462 | 4 |

Runs 1 to 3 and 10 were rehearsals. Run 9 is the degraded scenario 201 with 5% deals and 33 faulty operators, which ran separately; only its six drivers' histories were checked.
They have 3,864,170 submissions, 92,185 committed deals, 817,202 checkpoint proofs and 157,208 block proofs, and no unknown outcome.

## Findings

**One late period within the fault limit.** In run 8, all four faulty members were adjacent in the leader order, which 1.8% of orders have.
They stalled their views in a row, 6 s after the same four had timed out and left slack. That is the first row of the [known issues](../../docs/known-issues.md). The load average was about 180, so its share in the 4.2 s is unknown.

**Late periods beyond the limits.** In runs 2 and 12, a killed process needed about 25 and 30 s to end on the starved core, so two of four operators were down at once. Run 12 had further late periods for 30 s after that.

**Runs 13 to 20 lacked CPU time.** Sweeps of the simulator, repeated tests and the checks of earlier runs shared their cores. The median lag of the mixed runs was 450 to 900 ms, against under 100 ms in runs 4 to 8,
and the four operators of run 18 got 57 s of CPU time, against 156 s in run 6. The schedule does not wait for a recovery, so faults overlapped. In run 13, the logs show that the wiped operator
voted again only after 53 s, and the late periods fall in the two faults of that time. The late periods of runs 14, 17, 19 and 20 were not traced. No run on an idle machine followed, so a regression is not excluded by these runs.

**A halt beyond the fault limit.** In run 16, a wiped operator had been killed twice during its rebuild and had not voted yet, when the disk of a second one was restored.
With two of four vote logs incomplete, the registry halted, as [specified](../../docs/protocol/consensus.md#restart), and all four stayed at one height. No restart document was tried, so that run has no final proofs:
the recorder could not confirm that its 870 commits were kept. Run 20 repeated those faults without a halt.

**The newest changes.**

- Saturated operators wrote a snapshot in up to 70 s in the overload runs and in about 130 s in run 12. Kills and a wipe during a snapshot lost nothing. The index fell behind and caught up,
  and history queries meanwhile got the true answer, `overloaded`, `not_ready` or a timeout. The log grows until the snapshot completes; in run 12, three operators then pruned it, and the fourth, which had rebooted, only after the final restart.
  An operator may delay pruning for 10 minutes after a start.
- In run 6, the Rust client left 189,505 submissions unknown. Of 800 that were looked up, 498 had expired and 302 had executed. The final proofs agreed with every verdict.
- Valid writes through an honest operator whose clients sent 1,500 failing requests a second were all acknowledged. The medians were 172 to 816 ms, and the slowest took 3.3 s, at a load average above 200.
- No forged signature and no rotated key committed.

**A false alarm of the testbed, fixed.** With `--renew-expired`, it called 6 and 12 outcomes of runs 2 and 6 unexpected. Each was a renewed swap within one account, after a request with an unknown outcome. If that one has committed, `version_conflict` is right.

**False alarms of the new checks.**

- One corruption was at first missed, because it changed a receipt that had been proved only once. It now selects another.
- Run 1 expected a release in the feed of the holder, whom it does not name. The model was corrected.
- In run 1, the recorder saw two lags above 3 s, because its own process sent the calls up to 2.8 s late. It then ran at a higher priority.
- In runs 1 and 2, the recorder's audit ended before the newcomers or the wiped operator had finished their rebuild.
- In runs 11, 13, 17 and 18, an operator that had been wiped or had just joined served a shorter page of a title than the others. A client continues such a page elsewhere.
- In run 13, a hash that began with 500 was taken for an HTTP status. Errors of the script ended one of two threads that ask single operators in run 14, and both in runs 15 and 18.
- In run 12, seven of eight lifecycle workers waited in vain for the verdict on an early request, which stayed `unknown` on the pruned registry. So that run has few lifecycle events.
- The final proofs of the new checker are missing in run 12 and incomplete in run 15, because the script asked an idle registry for a block proof without a nonce. The histories of runs 12 and 16 were read only by the testbed's checker.

Not run: a power loss, a disk other than tmpfs, network delay or loss in the local runs, restart documents, an upgrade, and the full size on this machine.
