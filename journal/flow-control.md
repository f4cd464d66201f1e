# Copies and the backlog at the owner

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

`crates/simulator/examples/lane_load.rs`: 10 operators, 3 of them stopped, an ordering rate of 1,000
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

## Not done

- Intake, verification and ordering still compute fairness separately; there is no single scheduler.
- The backlog is fair among admitted requests only. Many flooding accounts can still fill it.
- A faulty lane that learns a request first, and puts it behind its own valid flood, can delay it by up to 2 s.
