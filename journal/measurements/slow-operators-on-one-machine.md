# Slow operators on one machine

**At `9be6c682`, two of five reproduction scripts pass in most runs, and three still fail in every run.** A starved voter sheds its clients, and a slow
disk costs less of the rate. Admitted writes still take over 4 s at p99, quick leaders are still replaced, and a starved signer still delays checkpoints, with no gain.
The changes to clients, transport and HTTP alone (`53e28c47`) make no script pass more often. Without faults, the runs establish no cost.
Later commits, including the change to flow control in `2a7e0d62`, were not measured.

## Method

Release builds ran alternately, without a warm-up, on virtual machines with 32 cores (AMD EPYC, 128 GiB, loopback, data in memory).
The first series compares the last release `ef1f0b38` with `9be6c682`. The second, on another machine, compares `17eef146` with `53e28c47`.
In the first, the machine waited for its host's CPUs for 333 s in run 3 of `9be6c682`, and for 132 and 108 s in the two runs 4 (*busy host*).
It waited for 12 s in run 3 of `ef1f0b38`, and for under 1 s in every other run.

Five reproduction scripts on seven processes ran at once, each on its own six cores. Each offers 20,000 writes/s. From second 6 on, for 30 s, two operators are faulty
and two honest ones are slow, so a quorum needs a slow one. A duty cycle of SIGSTOP and SIGCONT limits their CPU time to a multiple of what their
verification and execution *needed* before. That allowance varies between runs, and the committed rate with it.

Twenty probes a second go to the quick operators without a retry, wait for at most 10 s, and give the *admitted* and *refused* columns.
*Clients* is the share of the slow operators' CPU time for HTTP and reads. Times are in ms. A missing answer counts as at least the timeout of 20 s.
No run violated a promise other than 5. Every run is listed.

## Starved voter

Two operators are paused, and the slow ones get 0.8 of their need. The script fails if under 90% commits while clients take over 15% of the CPU time.

| Commit, run | Passes | Cores needed, allowed | Clients (% of CPU) | Committed a second | Admitted p50, p99 | Refused (%) | Block proof p99 | Unknown | Maximum lag | Replaced leaders: quick, all | Views with a complaint |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `ef1f0b38` 1 | no | 0.228; 0.182 | 23 | 9,745 | 1,840; 3,545 | 19 | 23,553 | 42,930 | 1,628 | 1; 1 | Commit 2, Respond 2, ClosePeriod 1 |
| `ef1f0b38` 2 | no | 0.205; 0.164 | 32 | 7,837 | 2,001; 5,334 | 17 | 25,488 | 60,672 | 1,811 | 2; 3 | Commit 3, ClosePeriod 2, KeepCommitRate 1, Respond 3 |
| `ef1f0b38` 3 | no | 0.202; 0.162 | 29 | 8,259 | 2,000; 3,803 | 19 | 26,740 | 50,054 | 1,855 | 2; 3 | Commit 3, ClosePeriod 2, Respond 4 |
| `ef1f0b38` 4, busy host | no | 0.234; 0.187 | 27 | 8,154 | 1,890; 3,905 | 17 | 28,226 | 53,904 | 1,540 | 1; 1 | Commit 3, Respond 2, ClosePeriod 1 |
| `17eef146` 1 | no | 0.219; 0.175 | 24 | 7,749 | 1,788; 4,157 | 16 | 26,773 | 51,203 | 2,043 | 2; 2 | Commit 3, ClosePeriod 1, Respond 1 |
| `17eef146` 2 | no | 0.21; 0.168 | 27 | 8,570 | 1,975; 3,871 | 17 | 25,397 | 47,342 | 1,795 | 1; 1 | Commit 2, ClosePeriod 1 |
| `17eef146` 3 | no | 0.214; 0.171 | 31 | 8,217 | 1,959; 4,797 | 12 | 26,377 | 56,257 | 1,988 | 1; 1 | Commit 2, ClosePeriod 2 |
| `53e28c47` 1 | no | 0.197; 0.157 | 21 | 9,415 | 2,157; 4,294 | 23 | 23,581 | 48,287 | 1,855 | 1; 1 | Commit 2, Respond 2, ClosePeriod 1 |
| `53e28c47` 2 | no | 0.229; 0.183 | 24 | 10,471 | 1,857; 3,317 | 3 | 23,091 | 19,164 | 1,623 | 1; 1 | Commit 3, Respond 4, ClosePeriod 1, KeepCommitRate 1 |
| `53e28c47` 3 | no | 0.208; 0.167 | 23 | 9,373 | 1,970; 3,201 | 4 | 26,301 | 27,515 | 1,480 | 1; 1 | Commit 2, Respond 2, ClosePeriod 1 |
| `9be6c682` 1 | yes | 0.215; 0.172 | 4 | 14,339 | 2,067; 3,683 | 7 | 20,000 | 5,237 | 1,239 | 1; 1 | Commit 1, ClosePeriod 1, Respond 1 |
| `9be6c682` 2 | yes | 0.201; 0.161 | 5 | 12,983 | 1,805; 3,631 | 6 | 20,000 | 5,399 | 1,256 | 1; 2 | Commit 1, Respond 2, ClosePeriod 1 |
| `9be6c682` 3, busy host | yes | 0.158; 0.126 | 12 | 5,436 | 2,406; 4,964 | 20 | 30,120 | 191,488 | 3,034 | 2; 2 | Commit 2, ClosePeriod 2, KeepCommitRate 1 |
| `9be6c682` 4, busy host | yes | 0.239; 0.191 | 3 | 12,460 | 1,707; 3,220 | 7 | 20,914 | 14,879 | 1,085 | 0; 0 | ClosePeriod 1, Commit 1, Respond 1 |

## Slow disk

Two operators withhold votes and shares, and each sync of the slow ones takes 200 ms longer. The script fails if under 80% commits.

| Commit, run | Passes | Cores needed, allowed | Clients (% of CPU) | Committed a second | Admitted p50, p99 | Refused (%) | Block proof p99 | Unknown | Maximum lag | Replaced leaders: quick, all | Views with a complaint |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `ef1f0b38` 1 | no | 0.24; 1 | 25 | 11,102 | 3,508; 10,007 | 45 | 20,000 | 43,146 | 9,727 | 3; 5 | ClosePeriod 1, Commit 4, OpenView 5, OrderBatches 1 |
| `ef1f0b38` 2 | no | 0.205; 1 | 22 | 14,746 | 2,335; 4,527 | 13 | 11,845 | 2,477 | 2,607 | 3; 3 | Commit 1, OpenView 3 |
| `ef1f0b38` 3 | yes | 0.208; 1 | 30 | 17,523 | 2,486; 5,030 | 15 | 13,410 | 1,055 | 2,895 | 3; 3 | Commit 1, OpenView 3 |
| `ef1f0b38` 4, busy host | no | 0.22; 1 | 31 | 14,316 | 3,060; 5,513 | 37 | 20,000 | 12,742 | 3,269 | 3; 3 | Commit 1, OpenView 3 |
| `17eef146` 1 | no | 0.23; 1 | 22 | 6,929 | 4,810; 7,909 | 56 | 26,087 | 49,864 | 3,176 | 2; 2 | Commit 1, OpenView 2 |
| `17eef146` 2 | yes | 0.204; 1 | 33 | 18,093 | 2,546; 4,676 | 16 | 10,288 | 0 | 3,065 | 3; 3 | Commit 1, OpenView 3 |
| `17eef146` 3 | no | 0.205; 1 | 38 | 4,191 | 7,264; 10,038 | 60 | 25,195 | 227,177 | 3,424 | 1; 1 | Commit 1, OpenView 1, OrderBatches 1 |
| `53e28c47` 1 | yes | 0.226; 1 | 32 | 17,523 | 2,719; 4,995 | 24 | 13,515 | 0 | 2,990 | 3; 4 | Commit 1, OpenView 4 |
| `53e28c47` 2 | no | 0.217; 1 | 39 | 3,560 | 9,978; 10,056 | 61 | 25,344 | 247,843 | 3,472 | 1; 1 | Commit 1, OpenView 1 |
| `53e28c47` 3 | no | 0.238; 1 | 25 | 15,288 | 3,413; 5,885 | 41 | 16,705 | 2,104 | 3,323 | 1; 1 | Commit 1, OpenView 1 |
| `9be6c682` 1 | yes | 0.202; 1 | 15 | 19,089 | 1,641; 3,884 | 5 | 4,494 | 0 | 2,768 | 3; 5 | Commit 1, OpenView 5 |
| `9be6c682` 2 | yes | 0.214; 1 | 32 | 18,333 | 2,105; 3,960 | 5 | 7,593 | 0 | 2,563 | 2; 5 | Commit 1, OpenView 5 |
| `9be6c682` 3, busy host | no | 0.151; 1 | 24 | 14,930 | 2,581; 5,600 | 17 | 22,987 | 33,390 | 2,531 | 1; 1 | Commit 1, OpenView 1 |
| `9be6c682` 4, busy host | yes | 0.254; 1 | 22 | 19,103 | 2,027; 4,150 | 9 | 7,768 | 0 | 2,612 | 3; 4 | Commit 1, OpenView 4 |

## Latency of admitted writes

Two operators withhold votes and shares, and the slow ones get 0.8 of their need. The script fails if admitted writes take over 3,500 ms at p99.

| Commit, run | Passes | Cores needed, allowed | Clients (% of CPU) | Committed a second | Admitted p50, p99 | Refused (%) | Block proof p99 | Unknown | Maximum lag | Replaced leaders: quick, all | Views with a complaint |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `ef1f0b38` 1 | no | 0.231; 0.185 | 8 | 13,818 | 3,712; 7,267 | 25 | 17,332 | 1,142 | 1,446 | 3; 3 | ClosePeriod 3, OpenView 1, Commit 1, OrderBatches 1 |
| `ef1f0b38` 2 | no | 0.221; 0.176 | 8 | 14,732 | 3,992; 7,250 | 27 | 13,539 | 9 | 1,601 | 3; 4 | Commit 4, ClosePeriod 2, OpenView 2, OrderBatches 2 |
| `ef1f0b38` 3 | no | 0.207; 0.165 | 8 | 13,049 | 4,030; 7,405 | 24 | 16,845 | 548 | 1,665 | 3; 4 | Commit 2, ClosePeriod 3, OpenView 1, OrderBatches 2 |
| `ef1f0b38` 4, busy host | no | 0.238; 0.19 | 8 | 12,654 | 4,216; 9,004 | 27 | 20,000 | 3,728 | 1,564 | 3; 7 | ClosePeriod 7, Commit 3, Respond 2, OpenView 1, OrderBatches 5 |
| `17eef146` 1 | no | 0.247; 0.198 | 8 | 13,848 | 3,792; 6,440 | 26 | 18,054 | 1,617 | 1,455 | 2; 3 | Commit 3, OpenView 1, OrderBatches 2, ClosePeriod 1 |
| `17eef146` 2 | no | 0.204; 0.163 | 10 | 11,767 | 3,826; 6,922 | 29 | 19,972 | 1,482 | 1,672 | 3; 7 | Commit 2, OpenView 1, Respond 3, KeepCommitRate 2, ClosePeriod 2, OrderBatches 1 |
| `17eef146` 3 | no | 0.202; 0.161 | 9 | 12,298 | 3,793; 6,291 | 25 | 18,974 | 1,942 | 1,420 | 3; 4 | Commit 2, ClosePeriod 1, OpenView 2, OrderBatches 2, Respond 1 |
| `53e28c47` 1 | no | 0.247; 0.198 | 8 | 17,389 | 3,057; 4,863 | 15 | 8,776 | 0 | 1,438 | 3; 4 | ClosePeriod 3, OpenView 1, Commit 1, OrderBatches 2, Respond 1 |
| `53e28c47` 2 | no | 0.209; 0.168 | 10 | 12,953 | 4,184; 6,673 | 29 | 19,494 | 2,799 | 1,487 | 3; 3 | Commit 1, OpenView 2, ClosePeriod 1, OrderBatches 1, KeepCommitRate 1 |
| `53e28c47` 3 | no | 0.211; 0.169 | 7 | 12,844 | 4,130; 6,510 | 29 | 17,132 | 338 | 1,633 | 3; 5 | Commit 2, ClosePeriod 2, OpenView 2, OrderBatches 3, Respond 2 |
| `9be6c682` 1 | no | 0.2; 0.16 | 3 | 13,712 | 2,624; 4,521 | 13 | 16,940 | 1,688 | 1,476 | 1; 1 | Commit 1, ClosePeriod 1, KeepCommitRate 1, OpenView 1 |
| `9be6c682` 2 | no | 0.22; 0.176 | 3 | 15,657 | 2,064; 4,192 | 14 | 11,476 | 70 | 1,099 | 1; 1 | ClosePeriod 1, OrderBatches 1 |
| `9be6c682` 3, busy host | no | 0.167; 0.134 | 8 | 6,373 | 2,633; 8,137 | 23 | 29,067 | 190,558 | 1,957 | 3; 7 | Commit 3, Respond 7, OpenView 3, ClosePeriod 1, OrderBatches 1 |
| `9be6c682` 4, busy host | no | 0.225; 0.18 | 4 | 11,951 | 2,236; 4,810 | 14 | 20,000 | 4,466 | 1,070 | 2; 2 | Commit 1, ClosePeriod 1, OpenView 1, OrderBatches 1 |

## Replaced leaders

The same faults last 12 s. The script fails if a quick honest leader is replaced.

| Commit, run | Passes | Cores needed, allowed | Clients (% of CPU) | Committed a second | Admitted p50, p99 | Refused (%) | Block proof p99 | Unknown | Maximum lag | Replaced leaders: quick, all | Views with a complaint |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `ef1f0b38` 1 | no | 0.227; 0.182 | 15 | 9,401 | 2,563; 4,871 | 26 | 8,466 | 0 | 1,683 | 2; 3 | Commit 2, ClosePeriod 1, OpenView 1, Respond 1 |
| `ef1f0b38` 2 | no | 0.21; 0.168 | 12 | 10,509 | 3,090; 5,723 | 22 | 7,366 | 0 | 1,238 | 3; 4 | Commit 2, OpenView 2, ClosePeriod 1, OrderBatches 1 |
| `ef1f0b38` 3 | no | 0.214; 0.172 | 11 | 11,998 | 3,327; 5,221 | 22 | 6,137 | 0 | 1,317 | 2; 2 | Commit 2, Respond 1, OpenView 1, OrderBatches 1 |
| `ef1f0b38` 4, busy host | no | 0.229; 0.183 | 10 | 9,999 | 2,946; 4,758 | 22 | 8,456 | 0 | 1,735 | 3; 4 | Commit 2, ClosePeriod 2, OpenView 2, KeepCommitRate 1, OrderBatches 1 |
| `17eef146` 1 | no | 0.249; 0.2 | 14 | 10,799 | 3,144; 5,568 | 24 | 7,437 | 0 | 1,464 | 2; 2 | ClosePeriod 2, Commit 2, OpenView 2, KeepCommitRate 1 |
| `17eef146` 2 | no | 0.211; 0.169 | 16 | 10,273 | 2,821; 4,412 | 10 | 7,271 | 0 | 1,505 | 2; 2 | ClosePeriod 2, Commit 2, OpenView 1 |
| `17eef146` 3 | no | 0.213; 0.171 | 11 | 11,638 | 3,069; 4,563 | 15 | 6,312 | 0 | 1,288 | 3; 3 | Commit 3, OpenView 1, OrderBatches 1 |
| `53e28c47` 1 | no | 0.204; 0.163 | 11 | 9,954 | 3,752; 5,858 | 28 | 7,830 | 0 | 1,425 | 3; 4 | Commit 1, OpenView 2, Respond 2, OrderBatches 1 |
| `53e28c47` 2 | no | 0.174; 0.14 | 14 | 9,022 | 3,707; 5,636 | 29 | 8,539 | 0 | 1,668 | 3; 4 | Commit 1, OpenView 2, KeepCommitRate 1, ClosePeriod 1, OrderBatches 1 |
| `53e28c47` 3 | no | 0.197; 0.158 | 10 | 10,475 | 3,154; 5,462 | 8 | 8,028 | 0 | 1,313 | 2; 3 | Commit 1, OpenView 2, Respond 1, KeepCommitRate 2, ClosePeriod 1, OrderBatches 1 |
| `9be6c682` 1 | no | 0.195; 0.156 | 5 | 10,872 | 2,513; 4,332 | 10 | 6,658 | 0 | 1,091 | 1; 1 | Commit 1, OpenView 1 |
| `9be6c682` 2 | no | 0.205; 0.164 | 5 | 12,258 | 1,995; 3,264 | 7 | 5,701 | 0 | 1,288 | 1; 1 | Commit 1, ClosePeriod 1, OpenView 1, OrderBatches 1 |
| `9be6c682` 3, busy host | no | 0.229; 0.183 | 16 | 4,770 | 4,534; 9,796 | 54 | 14,603 | 0 | 2,555 | 3; 3 | Commit 3, OpenView 2, ClosePeriod 1, KeepCommitRate 1 |
| `9be6c682` 4, busy host | no | 0.232; 0.186 | 4 | 10,410 | 2,534; 3,947 | 10 | 7,776 | 0 | 1,086 | 2; 2 | ClosePeriod 2 |

## Starved signer

Two operators withhold only their shares, and the slow ones get 0.4 of their need. The script fails if a lag exceeds 3,000 ms.

| Commit, run | Passes | Cores needed, allowed | Clients (% of CPU) | Committed a second | Admitted p50, p99 | Refused (%) | Block proof p99 | Unknown | Maximum lag | Replaced leaders: quick, all | Views with a complaint |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `ef1f0b38` 1 | no | 0.213; 0.085 | 6 | 9,160 | 868; 7,326 | 32 | 22,953 | 20,487 | 14,221 | 1; 1 | Commit 2, KeepCommitRate 1, Respond 1 |
| `ef1f0b38` 2 | no | 0.215; 0.086 | 7 | 5,675 | 1,572; 10,003 | 35 | 25,255 | 126,657 | 4,279 | 1; 1 | OrderBatches 1, Respond 2 |
| `ef1f0b38` 3 | no | 0.215; 0.086 | 7 | 9,298 | 1,546; 5,457 | 34 | 24,877 | 21,704 | 3,614 | 3; 3 | Commit 2, OrderBatches 2, Respond 3, ClosePeriod 1 |
| `ef1f0b38` 4, busy host | no | 0.224; 0.089 | 10 | 3,813 | 1,368; 10,040 | 54 | 28,478 | 249,255 | 7,072 | 1; 1 | OrderBatches 2, Respond 2 |
| `17eef146` 1 | no | 0.234; 0.094 | 6 | 6,959 | 1,606; 10,003 | 40 | 25,676 | 141,417 | 3,381 | 3; 3 | Commit 3, OrderBatches 2, Respond 3, ClosePeriod 1, KeepCommitRate 1 |
| `17eef146` 2 | no | 0.212; 0.085 | 8 | 4,763 | 1,615; 10,004 | 47 | 27,621 | 200,223 | 6,036 | 1; 1 | Commit 1, OrderBatches 2, Respond 2 |
| `17eef146` 3 | no | 0.208; 0.083 | 6 | 5,264 | 1,691; 10,003 | 38 | 27,208 | 192,146 | 4,797 | 0; 0 | OrderBatches 1, Respond 1 |
| `53e28c47` 1 | no | 0.189; 0.076 | 8 | 6,341 | 2,405; 7,163 | 61 | 23,745 | 153,965 | 20,000 | 3; 3 | ClosePeriod 1, OrderBatches 2, Respond 4, Commit 1 |
| `53e28c47` 2 | no | 0.222; 0.089 | 6 | 10,138 | 1,204; 7,729 | 34 | 24,259 | 15,750 | 4,550 | 3; 3 | OrderBatches 2, Respond 3, Commit 2 |
| `53e28c47` 3 | no | 0.207; 0.083 | 6 | 6,150 | 1,255; 7,359 | 35 | 23,498 | 110,517 | 4,034 | 1; 1 | OrderBatches 2, Respond 2 |
| `9be6c682` 1 | no | 0.196; 0.078 | 6 | 4,571 | 2,010; 8,812 | 27 | 27,206 | 206,422 | 4,242 | 2; 2 | OrderBatches 3, Respond 2 |
| `9be6c682` 2 | no | 0.206; 0.082 | 7 | 5,961 | 1,650; 10,005 | 41 | 27,510 | 121,643 | 4,886 | 0; 0 | OrderBatches 1, Respond 1 |
| `9be6c682` 3, busy host | no | 0.178; 0.071 | 11 | 2,709 | 1,862; 6,985 | 78 | 20,000 | 396,328 | 20,000 | 1; 1 | OrderBatches 1, Respond 2 |
| `9be6c682` 4, busy host | no | 0.229; 0.092 | 9 | 7,149 | 3,622; 9,977 | 62 | 20,577 | 166,376 | 16,320 | 1; 1 | Commit 1, Respond 2, OrderBatches 1 |

## Healthy and overloaded registries

A third machine ran four registries side by side, with 12 s of load each. Cells list the three runs in order. Two registries had seven operators, which shared 4 cores
with the driver at 300/s, and 21 cores at 60,000/s. Neither had a violation, an unknown outcome or a replaced leader.

    vidalia-testbed run --directory DIR --operators 7 --receipts 1000000 --accounts 100000 \
        --terms-bytes 0 --rate RATE --seconds 12 --cold-rate 0 --report FILE

The other two are from `scripts/measure-overload` at 28,000/s, shortened to 12 s: four operators on one core, once with one of them paused.
There the p99 of acknowledgments and block proofs was the timeout in every run, and no lag exceeded 773 ms.

| Load | Measurement | `ef1f0b38` | `9be6c682` |
|---|---|---|---|
| 300/s | Block proof p50 | 133; 142; 136 | 137; 135; 131 |
| | Block proof p99 | 187; 188; 187 | 181; 194; 200 |
| | Committed a second | 300; 299; 300 | 300; 300; 300 |
| | Operators' CPU (s) | 12.6; 13.4; 13.2 | 13.3; 13.7; 13.6 |
| 60,000/s | Block proof p50 | 181; 182; 188 | 178; 193; 177 |
| | Block proof p99 | 269; 261; 294 | 258; 293; 251 |
| | Committed a second | 59,647; 59,955; 59,845 | 59,558; 59,711; 59,627 |
| | Operators' CPU (s) | 97.7; 91.0; 91.7 | 93.3; 93.7; 95.2 |
| Overload | Committed a second | 12,364; 13,839; 13,630 | 13,273; 13,659; 11,598 |
| | Unknown | 22,440; 18,049; 20,521 | 17,632; 17,281; 22,491 |
| | Replaced leaders | 0; 0; 0 | 0; 0; 0 |
| Overload, one paused | Committed a second | 15,729; 16,249; 16,042 | 16,257; 16,674; 17,634 |
| | Unknown | 18,073; 14,510; 12,174 | 12,757; 12,863; 14,873 |
| | Replaced leaders | 1; 0; 0 | 1; 0; 0 |

Three medians are slightly worse than every run before: at 300/s the p99 by 7 ms and the CPU time by 3%, and at 60,000/s the rate by 0.4%, although no outcome was unknown.
The ranges overlap in each case, and three short runs cannot resolve such differences.
