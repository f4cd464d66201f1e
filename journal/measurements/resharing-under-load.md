# Resharing on real processes under load

## Setup

These runs precede the serving budget of [state-sync.md](../decisions/state-sync.md#serving-and-snapshots-beside-consensus). [journal/measurements/figures-recovery.md](figures-recovery.md) has the current figures.

One process per operator on one shared 32-core machine, over loopback, with terms of 64 bytes. Other work ran on the machine during most runs, and the cluster had no reserved cores. Each row is a single run. Lag is the largest checkpoint lag, from the end of a period.

## Replacing 33 of 100 operators in one step

`vidalia-testbed run` with a `replace` fault after 5 s, and 1 million receipts. Each newcomer fetches 120 to 140 MB. Healthy, the acknowledgment p50 was 270 to 650 ms in the seconds before the fault.

| Variant | Transfers/s | Load average at the start | Replacement | Lag | Acknowledgment p50 / p99 | Unknown outcomes |
|---|---|---|---|---|---|---|
| Default | 5,000 | 24 | 47 s | 6.1 s | 2.5 / 9.6 s | 0 |
| Default | 5,000 | 265 | 103 s | 17.2 s | 22 / 36 s | 139,978 of 225,000 |
| Default | 5,000 | 19 | 56 s | 4.5 s | 7.4 / 27 s | 25,470 of 300,000 |
| Default | 2,000 | 111 | 44 s | 5.4 s | 2.8 / 11.6 s | 19 of 110,000 |
| One verification at a time instead of two | 2,000 | 14 | 47 s | 6.2 s | 1.8 / 10.3 s | 0 |
| Dealing jobs at niceness 19 instead of 10 | 5,000 | 90 | about 145 s | no report | | |

The replacement ends within 3 minutes and keeps the key. **The 5 s limit on lag was missed in four of the five runs that have a report.** In the first and the fifth run the worst lag falls in the seconds in which all 33 newcomers fetch the state, while the dealings are being verified; the machine has no idle time then, and leaders time out one after another. In the fourth run the threads used, in seconds: core 420, background (dealings and snapshots) 379, signature checks 148, HTTP 119, execution 67, the rest 87. Limiting the newcomers' total fetch rate was not tried.

The first guess was that the dealing threads took too much CPU time from consensus. Neither change that followed from it was kept. One verification at a time did not reduce the lag. At niceness 19 the ceremony starved on the saturated machine, and one newcomer still sent no share 33 s after the switch, when the run was stopped; starvation is the likely cause, but that was not established. A lost share must be recoverable under overload, so the priority stays.

A review of the forwarding path before these runs found that members dropped forwarded requests above 8 KiB. A newcomer's report passes that size at about 83 members, which no small cluster shows.

## Faulty dealers, 100 operators

20,000 receipts, and 1,000 transfers/s from before each resharing. The load ended up to about 25 s before the resharing did. No run had a violation or an unknown outcome.

| 33 dealers | Key generation | Resharing | Lag |
|---|---|---|---|
| send invalid dealings | 53 s | 55 s | 1.2 s |
| are absent | 25 s | 36 s | 0.6 s |
| send out-of-range chunks to an operator that is down during the resharing | 30 s | 41 s | 0.7 s |

In the last run the 33 were then killed. The targeted operator signed as the 67th 3.2 s after its start, of which 2.4 s was decryption.

## Kills and turnover, 10 operators

- All running operators, and then 3, were killed while dealing, while reporting, while waiting for the deadline, just before the switch and just after it; all were also killed during key generation. All signed again within 2.4 s of each kill in a resharing, under the same key. All 150,000 transfers committed, and the history check found no violation.
- All founders were replaced in four steps at 2,000 transfers/s. A proof from before the first step verified under the same key, and the history of 160,000 writes had no violation. An operator that slept through three epochs rejoined by itself and was then needed for the quorum.

An earlier kill run failed in `governance approve`: the own node was a block behind the proposer's and did not list the proposal yet. The command now waits for it.

## Later runs

With the serving budget, three replacements of 33 took 63, 77 and 67 s, with lags of 960, 651 and 1,495 ms. The load of the first two ended 18 s and 2 s before the switch, so only the third shows the switch under load. With 19 operators, resharing took 3.5 s with invalid dealings and 6.5 s with targeted ones.

One turnover run and one kill run were started at the lowest CPU priority, and a cluster of 100 operators then began its key generation at the highest. The turnover had 10 late periods, up to 20.5 s, and 10,420 unknown outcomes; nine of the periods fall within that key generation, and the load driver itself sent up to 22.7 s late. The kill run's load ended before its tenth resharing. Neither broke a safety promise. Both were repeated unchanged at the priority of the other measurements.

That repeat was invalid too. The virtual machine was suspended twice, and the wall clock moved ahead of the driver's monotonic clock, first by 12 s. The turnover reported a lag of 1 ms at p50 and 12.8 s from submission to proof. The kill run had 23,744 unknown outcomes, probably because its presigned requests had expired. Neither had a violation. The published figures are from the third run, in which the two clocks agreed.

## Pacing

The replacement of 33 operators that also send invalid dealings, at 10,000 transfers/s on one machine
[with warm memory](one-machine.md#cold-memory). Each row is one run, and includes the kept changes above it.

| Change | Submit-to-proof p99 | Lag | Observation |
|---|---|---|---|
| None | 32.6 and 29.1 s | 4.8 and 3.3 s | Dealing threads took 14 cores in spite of niceness 10, and TLS handshakes 7 in the first 8 s. |
| `SCHED_IDLE` for those threads (not kept) | 18.3 s | 3.7 s | Idle threads still slow the other thread of their core, presumably. |
| Staggered and paused jobs; X25519 alone; 4 s after a refused dial; no request signatures outside the committee | 12.2 s | 2.7 s | Dealings took 4 to 5 cores. The newcomers wrote up to 1.7 GB/s, and log syncs took up to 570 ms. |
| A local cluster serves 250 MB/s in total | 31.7 s | 9.4 s | Fine until second 45, when the 44 GiB of warm memory ran out. |
| 80 GiB of warm memory | 3.6 s | 1.0 s | |

The price is a replacement of 119 s instead of 63 to 68 s. The four changes of the third row were not measured apart.
