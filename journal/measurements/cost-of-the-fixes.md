# Cost of the correctness fixes on the main job

100 operators as processes on one idle machine (32 cores of an AMD EPYC without AVX-512 IFMA, loopback), with
200,000 receipts and 64 bytes of terms:

    vidalia-testbed run --directory DIR --operators 100 --receipts 200000 --accounts 20000 \
        --terms-bytes 64 --rate 5000 --seconds 30 --report FILE

The two commits ran alternately, without a warm-up. Every run committed all 150,000 transfers, with no unknown
outcome, failed proof, violation or replaced leader.

| Commit | Submission to proof, p99 (ms) | Acknowledgment, p99 (ms) | Largest checkpoint lag (ms) | Operators' CPU time (s) |
|---|---|---|---|---|
| `d8fc6ec` | 3,132; 3,035; 2,781 | 1,516; 1,378; 1,052 | 467; 432; 406 | 834; 824; 813 |
| `01c19f9` | 3,385; 2,957; 3,027 | 1,702; 1,376; 1,364 | 528; 473; 553 | 819; 815; 812 |

The medians of the proof and the acknowledgment are within the range of `d8fc6ec`. The largest lag was higher in
all three runs, by about 100 ms at the median; the cause was not examined. The machine was close to saturation, so
the figures do not predict those of separate machines. Each fix's own file names its other costs.

## With the later fixes

The same command and method, on another idle machine of 32 cores. Commit `9a7166d` adds a second sync for each vote,
a window for the clients' uploads, and a measurement of the clock before a client's first write. Again every run
committed all transfers, with no unknown outcome, failed proof, violation or replaced leader.

| Commit | Submission to proof, p99 (ms) | Acknowledgment, p99 (ms) | Largest checkpoint lag (ms) | Operators' CPU time (s) |
|---|---|---|---|---|
| `d8fc6ec` | 3,187; 3,097; 3,081 | 1,557; 1,470; 1,283 | 607; 473; 395 | 829; 831; 825 |
| `9a7166d` | 3,207; 3,190; 3,035 | 1,706; 1,589; 1,438 | 521; 546; 398 | 818; 804; 804 |

The median of the proof is 3% higher, and 3 ms above the range of `d8fc6ec`. The acknowledgment was 119 to 155 ms
slower in each pair.

## With protocol version 3

The same command and method. Commit `200068c` also keeps the bulk channel open and queues its log lines. Every run committed
all transfers, with no unknown outcome, failed proof or violation. The host was busy: the last column is the time for which
the machine's virtual CPUs waited for it.

| Commit | Submission to proof, p99 (ms) | Acknowledgment, p99 (ms) | Largest checkpoint lag (ms) | Operators' CPU time (s) | CPU wait (s) |
|---|---|---|---|---|---|
| `d8fc6ec` | 3,318; 3,340; 3,134 | 1,741; 1,663; 1,547 | 600; 474; 467 | 804; 803; 814 | 33; 93; 12 |
| `200068c` | 4,092; 3,417; 3,234 | 2,862; 1,853; 1,528 | 791; 463; 550 | 791; 803; 810 | 125; 23; 10 |

The median of the proof is again 3% higher, and that of the acknowledgment 11%. The first run of `200068c`, which waited
longest for the host, missed the target of 4 s and replaced one honest leader.

## With bounded socket buffers and signed outcomes

The same command and method. Every run committed all transfers, with no unknown outcome, failed proof, violation or replaced honest leader.

| Commit | Submission to proof, p99 (ms) | Acknowledgment, p99 (ms) | Largest checkpoint lag (ms) | Operators' CPU time (s) | CPU wait (s) |
|---|---|---|---|---|---|
| `d8fc6ec` | 3,419; 3,089; 2,855 | 2,195; 1,419; 1,210 | 710; 504; 442 | 840; 832; 824 | 32; 2; 0 |
| `5da3641` | 3,323; 2,883; 3,281 | 1,868; 1,407; 1,791 | 587; 407; 485 | 814; 809; 806 | 3; 1; 1 |

The median of the proof is 6% higher, and that of the acknowledgment 26%. Both lie inside the range of `d8fc6ec`.
