# 33 frozen operators on a lossy network

100 operators on virtual machines of 3 cores, each confined to 2; five regions with round trips of 20
to 80 ms; MTU 1500; CUBIC as the system's default; 8 million receipts with 64-byte terms; 200,000
accounts; 30,000 transfers/s from six drivers of 6 cores. Each row is one run of 30 s, and gives the
worst driver. The series cost 112 core-hours.

## 33 frozen, the leader among them, with 1% loss, 10 ms jitter and 200 Mbit/s

Disks were not capped.

| Build | Submit to proof, p99 | Maximum lag | Unknown writes | Committed |
|---|---|---|---|---|
| 0.1.0 | 31.9 s | 7.8 s, which breaks promise 5 | about 163,000 | 11,800/s |
| Small messages on two connections, and BBR (0eadabb before its rebase) | 13.0 s | 2.2 s | 73 | 23,500/s |
| Also the backlog at the owner, the cache of copies and the leader monitor (f66492c) | 5.1 s | 1.16 s | 0 | 28,900/s |

The requirement is 3.3 s, so the last row is a miss. Commits stopped for about 2.5 s at the onset, the
backlog then drained slowly (acknowledgment p50 1.5 s), and 28% of the drivers' calls were hedges. The
drivers still had the failover policy of 0.1.0. BBR and the second connection were not measured apart.

## A compound scenario

Seed 101 at f66492c: corrupt disks, wipes, a flood and stale time together, then corrupt disks, pauses
and invalid votes, with bursts, copies and reads. Submit to proof was 3.64 s at p99 and the lag at most
1.38 s, with 33,600/s committed, no unknown write and no violation.

## Healthy

0.1.0 took 2.38 s to a proof and 452 ms to an acknowledgment, at p99. There is no valid healthy run of a
newer build.

## Mistakes

- Two builds had link-time optimization off to save compile time. A signature check then took 29 µs,
  four times as long. Their healthy runs (2.54 s at 43f4cad; 3.09 s with two connections, where one
  honest leader was replaced for an omitted lane) compare with nothing.
- The script rolled all disks back while four of the six drivers of the healthy 0.1.0 run were still
  checking. They correctly reported two roots for one period. The healthy figures are of the other two.
- A chained run of scenario 101 on 0.1.0 started its drivers 17 to 20 s late, and a fault did not run.
  It is void, so the scenario has no baseline.
