# Several faults at once

All figures are from commit `88b7e5e` with default settings, except that history is pruned and the limit
for one client address is off. Each row is one run and gives the worst driver. Misses of a requirement are bold.

## Setup

100 virtual machines with AVX-512 IFMA are in five regions, with round trips of 20 to 80 ms. Their speeds
differ by up to a factor of 2, and their network costs about 80 µs of CPU time for each packet. A receipt has
64 bytes of terms. The load is 30,000 [skewed](../../docs/testbed.md#load) transfers a second unless stated.

| | Reference | Degraded |
|---|---|---|
| Machine | 2 cores, 8 GiB | 3 cores, of which the operator uses 2 |
| Largest packet; default congestion control | 60,000 bytes; BBR | 1,500 bytes; CUBIC |
| Each operator's link | not limited | 1% loss, 10 ms of jitter, 200 Mbit/s |
| Disk | not limited | 3,000 operations and 125 MiB a second |
| Drivers, in the middle region | 3 of 8 cores | 6 of 6 cores |

The number of drivers matters, because each makes up to 40 write calls a second to every operator. A driver
[merges calls](../../docs/protocol/clients.md) while acknowledgments are slow.

Lay out the operators as in [cluster.md](figures-cluster.md#setup). Each driver then runs its partition of a
[compound scenario](../../docs/testbed.md#compound-scenarios), and `vidalia-testbed combine` joins the reports.

## 33 faulty operators, 8 million receipts

No run had an unknown outcome or broke a promise. Drivers started up to 1.3 s apart.

| Cluster | Faults | Submit to proof, p99 | Required | Maximum lag | Honest leaders replaced |
|---|---|---|---|---|---|
| Reference | Scenario 3018 | 2.72 s | 4 s | 0.72 s | 0 |
| | Scenario 73538 | 2.97 s | 4 s | 1.01 s | 0 |
| | Scenario 6528, the median | **3.19 s** | 2.9 s | 1.17 s | 0 |
| | Scenario 66994 | 3.20 s | 4 s | 1.23 s | **1** |
| | Scenario 23672 | **4.09 s** | 4 s | 1.73 s | **1** |
| | Slow, at a quarter of their CPU time, with the leader; 30 s | 3.12 s | as frozen, which was not run | 0.72 s | 0 |
| Degraded | Scenario 21476 | 3.38 s | 5 s | 1.22 s | 0 |
| | Scenario 55192 | 3.64 s | 5 s | 1.48 s | 0 |
| | Scenario 59002 | 3.76 s | 5 s | 1.65 s | 0 |
| | Frozen, with the leader; 30 s | **3.38 s** | 3.3 s | 0.69 s | 0 |

None of these scenarios drew equivocation. At commit `f48ddaf`, degraded scenario 201, which has it, took
**22.5 s** and left 23,136 outcomes unknown. After a partition of 12 s with 33 equivocating, periods were on
time within 3 s, but p99 was still **8.8 s** after 23 s. Later changes address both, and are
[not measured on them](compound-faults.md).

## No faulty operator, 80 million receipts

| Run | Result | Required |
|---|---|---|
| 30 s | Submit to proof 2.50 s and acknowledgment **664 ms** at p99 | 2.53 s; 600 ms |
| 70,000 transfers/s for 150 s | 68,100/s committed; submit to proof **10.2 s** at p99; **133** unknown outcomes | 3 s |
| Resident memory at the end of that run | median 5.4 GB, at most **5.8 GB** | 5.5 GB |
| All 100 killed and restarted under load, until signing | median 15.8 s, slowest **25.2 s** | 20 s |
| Beside single calls for 150,000 checkpoints and 90,000 proofs a second | Submit to proof 2.93 s at p99. The readers ran out of file descriptors, and only 68% of their calls were answered. | 3 s |
