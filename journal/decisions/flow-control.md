# Flow control: copies, the backlog and one scheduler

## Problem

When clients sent each request to three operators, release 0.1.0 verified, ordered and executed it three
times. On 100 machines, submit-to-proof p99 was 22 s. An owner batched everything that it admitted, so the
backlog waited at the receivers, where nothing can be removed from a signed batch.

## Changes

1. The backlog waits unbatched at its owner, which sends only what receivers will verify. It defers or
   drops requests that another batch contains, drops expired ones, and shares the lane among signing keys.
   Receivers verify equal bytes once.
2. Lanes that have been empty for 1 s leave their quotas to the others.

## Results

The simulator example `lane_load`, since removed: 10 operators, 3 of them stopped, an ordering rate of 1,000
requests a second, 15 s of open-loop load, and a retry every second. Each cell is the acknowledgment p99 in
seconds for three seeds, at a resolution of 0.1 s. Simulated jobs cost nothing for each request, so the
table shows the effect of windows and ordering only. The cache of verified requests and the CPU cost of
three SipHash computations for each request were not measured.

| Requests a second | Copies | Longest job delay | Before | Change 1 | Changes 1 and 2 |
|---|---|---|---|---|---|
| 300 | 1 | 0 | 0.5; 0.5; 0.5 | 0.5; 0.5; 0.5 | 0.5; 0.5; 0.5 |
| 450 | 3 | 0 | 1.8; 1.7; 1.0 | 0.5; 0.5; 0.5 | 0.5; 0.5; 0.5 |
| 300 | 3 | 100 ms | 4.9; 4.9; 4.5 | 1.1; 1.2; 1.2 | 1.1; 1.1; 1.0 |
| 450 | 3 | 100 ms | 7.9; 10.0; 10.3 | 2.3; 2.1; 3.0 | 1.1; 1.1; 1.1 |
| 300 | 1 | 170 ms | 8.9; 8.2; 11.4 | 2.6; 6.4; 3.5 | 2.5; 3.5; 3.2 |
| 1,200 | 1 | 0 | 7.8; 7.9; 7.9 | 7.6; 7.6; 7.7 | 4.4; 4.7; 4.8 |

On a later commit, one seed of the third and of the fourth row took 1.9 s. The last row is an overload,
which change 2 drains sooner because three quotas had been unused.

Copies that arrive together are still batched together: 1.6 to 2.4 of three were ordered. More copies are
dropped as the backlog grows, which is when it matters.

## Options

| Option | Result |
|---|---|
| Defer every seen request for 2 s, as the prototype did | A faulty lane could delay a request for free with a batch after a gap. The full time now needs a verified and held batch, which peers fetch from this operator. An unverified one gets 400 ms, a forked lane nothing. |
| Remember a commit for as long as the table holds it | Rejected. A request that was skipped without a result could never be retried on an idle registry. |
| Triple the window, as the prototype did | Not built. It had made the case of slow operators worse, and it triples what flooding lanes have in flight. |
| Delay each request at random, so that owners see each other's copies | Not built. Faulty lanes can switch such a delay on by copying. |
| Admit by queueing delay alone | Not built. It had been harmful in the prototype, so the limit of two quotas stays. |

## An index of copies without hashing

The first cache took 3.6% of all CPU time: three SipHash computations and three hash table inserts for each
request, two of them on the core thread. Its replacement uses eight bytes of the signature as the bucket
number, stores 8-byte pointers into the batches, and compares whole requests. A request without a copy costs one
cache line, in the verification job. The gain was not measured by itself, and the simulator does not price it.

| Option | Verdict |
|---|---|
| A quicker keyed hash | Rejected on paper. Validity would rest on its collision bound. |
| A table of ids and signatures | Rejected on paper: 96 bytes of fresh memory for each request. |
| Deferring for unverified batches too | Removed, because it needs work on the core thread. In `lane_load`, the row with 450 requests, 3 copies and 100 ms rose from 1.1 to 2.0-2.2 s with the old window. |

## One scheduler

On 100 degraded machines, a backlog drained at 31,300 requests/s while operators used a third of their CPU time.
The window held 0.5 s of the ordering rate, and commits took 0.6 to 1.2 s. Intake, verification, ordering
and omission each had their own fairness.

Now one queue is served by deficit round robin within a window of 1 s. The leader and the omission rule share
one notion, the time at which an equal share would have carried a batch. Shared quotas, two rate meters, the
starvation rule, the discarding of replaced batches, the leader's execution limit and the postponement of omissions are gone.

The table is from the simulator's `load` example with 25 operators. Cells are the submit-to-proof p99 in
seconds for seeds 0 to 2, or the mean and the worst. The first two columns also differ by a change to the clients'
hedging. The last includes everything on this page, the pacer and further changes to clients and deadlines.

| Case | Before | One scheduler | At the end: mean; worst |
|---|---|---|---|
| `healthy` | 2.44; 2.42; 2.45 | 2.45; 2.43; 2.43 | 2.43; 2.44 |
| `degraded` | 2.76; 3.10; 2.88 | 2.77; 3.27; 2.84 | 2.93; 3.24 |
| `saturated` | 3.02; 3.29; 3.04 | 2.83; 3.93; 2.89 | 2.76; 2.82 |
| `slow` | 3.29; 3.73; 3.73 | 2.63; 3.23; 3.43 | **4.23; 4.96** |
| `slow-saturated` | 4.36; 8.19; 4.40 | 3.75; 4.13; 3.66 | 4.22; 4.52 |
| `copies` | 3.14; 2.81; 2.72 | 3.02; 2.91; 2.82 | 2.61; 2.65 |
| `overload`, thousands committed a second | 32.8; 34.1; 33.5 | 33.8; 30.2; 33.7 | 37.8; 36.9 |
| `overload`, lag in seconds | 1.2; 1.0; 1.0 | **2.1; 2.1; 2.1** | 1.4; 1.6 |

The larger window doubled the lag under overload: verification took CPU time from the log and execution, and
rounds grew to 500 ms. The simulator never showed the slow drain of the real machines, so it shows no gain for it.

| Change, under `overload`, 4 seeds | Mean lag in seconds | Committed a second, with 33% frozen |
|---|---|---|
| The window closes at 7 unexecuted blocks | 2.2 | 34,700 |
| It closes when a block has waited 600; 300; 150 ms | 1.9; 1.8; 1.5 | 34,500; 34,800; 34,800 |
| 300 ms, and one verification job at a time | 0.8 | 32,800 |

300 ms was chosen, because executing one large block of a drain can take over 150 ms. One job would cap machines with more cores.

| Other option | Result |
|---|---|
| A rate limit in each receiver, and none in the leader | Rejected on paper. A large batch would block all lanes, and commits already carry the rate to the receivers. |
| The leader orders ready batches unverified | Rejected on paper. Reports name sequences, so an owner could give the leader alone an invalid version. |
| Batches in every second round from 33%, 50% or no load | `copies` took 2.58, 2.63 and 2.55 s (mean of 8 seeds) before packets had their real price. On real machines a packet costs 80 us, so it applies from 40%. |
| A backlog of 200 ms, not 600, for a lane that its link limits | `degraded-hot` 3.22 to 3.07 s, `degraded-compound` 3.81 to 3.44 s (mean of 8). Adopted. |
| A lagging operator refuses clients | `slow` 3.76 to 3.68 s (mean of 4), which is noise. Simulated slow operators keep up, because they skip signatures. Kept for real ones. |
| It also refuses while round trips spend 200 or 300 ms in queues | `slow` 3.72 s without, 3.27 and 3.37 s with (mean of 6). 200 ms left half as many writes again unknown under overload, so 300 was adopted, later limited to 2.5 s: a slower network would otherwise close every lane for minutes. |
| Writing batches when they are verified | Measured only with other changes. It moves the checksum and the write off the voting path; the next sync still flushes the bytes. |

## A saturated leader and bursts

At 70,000 requests/s on 100 machines the leader saturated first, through its packets, and bursts filled links before
the pacer reacted. Five changes were measured only together: a slow start of the pacer, half the rounds near the ordering
rate, reports in the vote's packet, a longer wait for reports after long rounds, and 4 s of excused queueing instead of 2,
with the short omission deadline only for lanes without any commit.

| Case, 4 seeds | Mean p99 in seconds, before; after | Replaced honest leaders |
|---|---|---|
| `tunneled` at 70,000/s | 3.50; 2.97 | 0; 0 |
| `tunneled-burst` | 2.77; 2.66 | 1; 0 |
| `tunneled-compound` | 9.87; 6.45 | 11; 5 |

Half the rounds lowered the drain after a partition to below 60,000/s, and failed its test: the quotas of two thirds
of the lanes probably do not cover such commits. The rule was then weighted by the active lanes, and the pacer's
growth raised from 1.6% to 2.5%; the table is from before both.

On 100 degraded machines with 33 banned and forked lanes, operators sent 40 batch requests a second on average, and 270
unicast batches. Repair did not know of the bans, so it asked senders whose replies were dropped. No honest lane carried
over 1,240 requests/s, and the stuck batches of forked lanes counted against idle capacity. Both are fixed, and neither fix is measured there.

The drain after a partition then failed its test again, at 48,000 to 58,000/s in 8 seeds; before, it had passed by
chance, with 52,000 to 66,000. Every draining lane reached its pacer's rate and so got the short backlog, and refused clients paused.
The short backlog now applies only to a lane that is far busier than the others.

After a partition of 12 s on 100 machines with 33 equivocating, five faulty leaders took 3.3 s, and the backlog then drained
at 47,000 requests/s, which misses the target. Lanes stayed nearly idle for 3 s more, and an honest leader was replaced 1.5 s
after its first commit. Owners now admit once old batches begin to commit, and the wait for reports restarts in each view.
The rate is probably limited by the slowest honest machine, whose report every batch needs. Ordering with fewer reports was
not tried, because it would put that machine's verification on the voting path whenever its vote is needed.

## Fairness among accounts

Four accounts could fill every lane. Admission now compares the logarithm of a sender's recent use with the
free part of the backlog, so 1 and 1,000 flooding accounts both stop before it is full. A linear threshold leaves no
room beside 1,000. A first version forgot a transfer after 1 s, and 1,000 accounts then looked new and filled the lane.

An execution rule cannot bound the log, which is written before execution. Each operator therefore keeps a debt for
the rejected requests in its own lane. Counting other lanes, or copies of successful requests, would let a faulty operator lock
out a trader by replaying its requests.

## Not done

- `slow` is worse than `frozen` (2.5 s). A slow leader stays for about 2 s, and clients keep calling slow operators.
- No run floods a whole cluster from many accounts; admission and the backlog are tested apart.
- A successful request that reaches all operators within one round is logged up to `n` times.
- A faulty lane that learns a request first, and puts it behind its own valid flood, can delay it by up to 2 s.
- A voter still asks the leader for a proposal's batches, and three signers for a block, without the fetcher.
  Each takes about ten lines, fewer than its verdicts would.
