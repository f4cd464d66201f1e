# The slowest requests with 33 faulty operators

## Problem

On 100 degraded machines the acknowledgment took 1.5 s at the median and 3.3 to 3.9 s at p99 in scenarios 201 and 9008, and one
period was 4.2 s late. Loss alone gave a median of 0.75 to 1.0 s. The simulator showed none of this.

## The model

`load scenario --seeds 201,9008 --stages` draws the testbed's faults, with its bursts, copies and hot operators. Figures are
simulated, in seconds as p50/p99 of the acknowledgment, with 25 operators and one run each unless stated. Two runs that differ in one
constant can differ by a factor of two at p99, so only large or repeated differences count.

| Hardware | Result |
|---|---|
| A: machines from 0.8 to 2.4 times the cost, snapshots that sync 32 MB at a time | With 100 operators: healthy 0.42/0.64 (real 0.45/0.85), loss 0.64/1.01, and the first 28 s of both scenarios like the real ones. Then both collapsed to 14,000/s: each stalled sync shrank the window. |
| B: the same, with syncs of 4 MB | 201: 1.2/3.1; 9008: 2.0/8.7 |
| C: 0.9 to 1.5 times the cost, and an eighth of the machines freeze | Healthy 0.41/0.62, which real machines then repeated (0.41/0.60) |

A and B rested on a wrong guess. Job times that differ threefold had suggested slow processors. Traces then showed operators
that use one core of two, on hosts that stop them: 4 of 100 received 4 to 12% of the proposals over 100 ms late, and 70 hardly any.

A committee of 25 overcharges invalid votes and shares. It multiplies the leader's two extra pairings by four, and each member
combines four times as many blocks. It also overcharges catch-up, whose byte limits do not scale with the request weight.

## The late period

It recurred on real machines at `3bc731b5`, with traces. One honest machine lost 70 to 80% of its CPU time and executed 10 s behind. The
faulty members voted, so no round waited for it, but withheld their shares, so every signature did. The lag reached 7.8 s. None of the
changes below cures that: refusing clients frees too little on such a machine. The simulator's freezes are too short to show it.

The simulator gave two other late periods, of 3.9 and 3.1 s.

- Three faulty leaders followed each other at the change of faults in 9008.
- In seed 2, two honest successors were replaced while restarted peers filled their links.

It also showed that an equivocating leader leaves half of the honest members out, which then follow by
catch-up, and every signature waits for them once the faulty members withhold their shares.

## Each change

| Change | Hardware and case | Before | After |
|---|---|---|---|
| No waiting for reports (a fixed hold time of 0) | B, 201; 9008 | 1.69/3.9; 1.92/9.6 | 0.99/3.1; 1.16/4.5 |
| The same | B, seed 2, saturated | 1 honest leader replaced | 10, so the hold time must adapt |
| Refusing clients after an execution delay of 150 ms | B, seeds 1; 2; 3, p99 | 15.0; 12.9; 10.1 | 11.5; 4.5; 7.8 |
| Then execution at the priority of the core | The same | 11.5; 4.5; 7.8 | 3.9; 3.1; 4.6 |
| Relays for members that are left out | `copies`, two seeds: longest lag; delivery stage | 0.64, 0.59; 0.07 | 0.29, 0.37; 0.03 |
| The same | B, 9008 | 1.59/17.4 | 1.57/18.3 |
| Replacing a leader with a forked lane at once | B, 9008; 201 | 1.57/18.3; 1.17/7.1 | 0.73/2.5; 1.04/5.8 |
| The hold time grows only by the last voter's wait for batches | C, a third frozen, mean of 8 seeds, block proof | 1.15/2.26 | 1.10/2.20 |
| Slack after a leader was replaced for slowness | C, seeds 301; 3; 302: block proof p99 (honest leaders replaced) | 19.3 (10); 5.9 (8); 2.9 (4) | 6.4 (4); 3.4 (3); 2.7 (1) |
| Three combiners for each block | A and B, healthy: combination and delivery | 0.061 | 0.059 |

The slowest machine of B spent 400 to 700 millicores on clients, at the highest priority, while everyone waited for its execution.

Three combiners gain nothing while the one combiner is healthy. They remove its terms, their messages and the 400 ms that a faulty one
could add to every block for ever. With a third silent, 3% of the blocks wait 160 ms for the next three. A member sends 109 signing messages
a second instead of 69 (223 instead of 103 while one member is 1 s late), and each member pays once for finding the senders of invalid shares.

Slack follows from the one signal that faulty members cannot forge. A quorum's round trips miss a stalling voter whenever the faulty
members answer quickly and withhold their votes. Reports of stalls, or the slowest signer of a certificate, would let them raise deadlines.

## What failed or gained nothing

| Attempt | Result |
|---|---|
| Refusing clients from a delay of 100 ms, or for 3 s | So many lanes closed that 9008 took 17 and 22 s at p99. 240 ms and 500 ms were best. |
| A hold time that grows twice as fast, or only from rounds of 200 ms | No difference |
| Batches in the blocks that close a late period | 2.35 and 2.39 s against 2.36 (block proof p99, mean of 12 seeds) |
| A new leader's hold time of 150 ms instead of 400 | 2.43 s against 2.36 |
| Skipping leaders that report a slow execution | No change in 48 seeds of `slow` |
| Signing a root that `f + 1` others have signed | Not built: 34 colluding members could then forge a root. |
| Refusing clients after freezes | Not built: a client with one operator would lose it for a gain of 200 ms. Clients can avoid it themselves. |

## Result

Submit to block proof on hardware C. 201 and 9008 were used for tuning, and seeds 301 to 310 until the slack was added.

| Scenarios | p50 | p99 | Longest lag | Honest leaders replaced |
|---|---|---|---|---|
| 201; 9008, 100 operators, without slack | 0.82; 0.86 | 2.36; 2.33 | 1.3; 1.5 | 2; 3 |
| 201; 9008 | 0.86; 0.82 | 1.97; 2.21 | 1.5; 2.1 | 1; 1 |
| 301 to 310, without slack | 0.77 to 1.82 | 1.9 to 2.9, and **19.3** | 2.0 | 0 to 10 |
| 401 to 410, new | 0.81 to 3.53 | 1.5, 1.9, 2.1, 2.8, **3.3, 3.7, 4.2, 5.1, 7.2, 8.1** | 2.4 | 0 to 12 |

The required 3 s is missed in six new seeds of ten. Four of them have invalid votes, and the other two rebuilds beside a flood.
Without further faults, invalid votes cost no more than withheld ones (1.4 and 1.5 s against 1.6 and 1.8 at p99), so the likely cause is
that exactly a quorum votes during a burst: each of the three steps to a signature waits for a machine that freezes. Early shares would remove one step.

On 100 real machines at `3bc731b5`, which lacks the slack, the block proof took 1.26/2.24 s in 201, with a lag of 1.6 s, and 11.2 s at p99
in 9008. In 9008 the wait for the proposal fell from 560 to 364 ms at the median, but each round grew from 100 to 175 ms. The median at the
operator thus fell only from 1.37 to 1.27 s, far less than simulated. The two runs had different machines and also differ by other changes.
