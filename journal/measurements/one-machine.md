# 100 operators on one machine

## Problem

The target is 30,000 transfers/s with 100 operator processes on 32 cores, each verifying every signature
and syncing its log. That is 3 million verifications and executions per second, so one transfer may cost
one operator 10.7 µs, everything included. [The results](figures-one-machine.md) give the
setup and the current figures. Other work ran on the machine at the lowest priority.

## Roofline

`signature_benchmark` in batches of 1,024 took 3.4 µs per signature alone, and 3.7 to 6.0 µs (median 4.8)
with 32 copies at once. Signatures therefore need 10 to 14 cores. Batches of 256 took 7.0 µs in one of the
32 copies. The rest is not small: a whole cluster at 5,000/s used 17 cores.

## Changes and experiments

The allocator was changed earlier (`6005c76`). The C library returned the scratch memory of each batch
verification to the kernel, and page faults took a sixth of a saturated machine; mimalloc keeps it.

The rows below are single runs of about 20 s on `9d69685`, each on a newly founded cluster. None of the
options was adopted.

| Offered | Huge pages for the heap | Round interval | Committed per second | Acknowledgment p50, p99 in ms | Kernel's page clearing |
|---|---|---|---|---|---|
| 30,000 | no | 200 ms | 20,012 | 4,810, 12,767 | not recorded |
| 30,000 | yes | 200 ms | 28,368 | 1,917, 4,025 | not recorded |
| 25,000 | yes | 100 ms | 25,000 | 1,155, 2,825 | 4.1% |
| 25,000, verification at niceness 3 and `SCHED_BATCH` | yes | 100 ms | 21,835 | 2,497, 6,527 | 8.5% |
| 25,000 | yes | 200 ms | 22,056 | 3,214, 7,086 | 6.5% |
| 25,000 | no | 200 ms | 25,000 | 1,109, 1,677 | 0.1% |

- **Huge pages** (`MIMALLOC_ALLOW_THP=1`) won one pair and lost the other. Clearing fresh huge pages cost
  4 to 8% of the machine, and each operator needed 30 to 60 MB more.
- **A longer round** should have halved the main thread's share. It went from 22% to 20 or 21%: a saturated
  cluster already has long rounds.
- **A lower priority for verification** was meant to let the main thread answer sooner. It was worse in its
  one run; a vote waits for verification anyway.

## Profile

Call graphs of eight operators at 24,000/s, saturated, with huge pages; shares of their CPU time:

| Work | Share |
|---|---|
| Batch verification of peers' requests | 51%: multiscalar multiplication 28%, point decompression 11% |
| Parsing and hashing of batches | 3% |
| Execution | 15%: receipt tree 7%, requests 5%, results tree 1.5% |
| Peer sockets and TLS | 11.5% |
| BLS checks of certificates and block signatures | 6% |
| HTTP and admission | 4% |

No single gap remains. Verification cost 5.6 to 6.6 µs per signature, parsing and duplicates included,
against a roofline of 4.8. Decompressing public keys is 7% of the total; a cache of decompressed keys
would need another batch verifier, because the library decompresses each key itself. It was not built.

## Wrong guesses

- **A copy of a founded cluster is as good as a new one.** The first five runs resumed a copy and committed
  14,862 and 21,100/s of 30,000, and 15,721 to 20,000/s of 20,000. A resumed cluster starts with an outage:
  a profile of its first seconds shows BLS work for the missed periods, and the hashing of stored terms.
  Throughput runs now found their own cluster.
- **Page faults are cheap.** On this virtual machine the first use of a page cost 12 µs, and 5.5 µs on the
  second pass. In the first run that was 12% of all CPU time. Later runs touch 32 GB beforehand.
- **`memmove` in the execution threads comes from the holdings index.** It was 3.4% of the machine, and 3.7%
  with arrays of at most 256 ids in place of 4,096. A profile by process id showed only 0.5%: the profile by
  thread name had included another cluster's operators. Reverted.
- **The machine has one speed.** Verification took 41 to 44% of it at 20,000/s in these experiments, and 21%
  over an hour later, when that rate no longer saturated it; the verifier was the same. Single runs
  therefore decide little.

## The ordering rate

`9e35d00` limits each lane to its equal share above half the ordering rate, which here is 22,400/s. The best
run at 30,000/s had 20,501 refused calls, and its commits swung between 3,000 and 75,000 per second. Raising
`max_requests_per_second` from 44,800 to 100,000 was worse, however: 8,946/s and a lag of 4,299 ms, between
two runs with the default that gave 14,559 and 12,977/s. On a saturated machine the limit helps.

## Cold memory

Runs collapsed at random, with up to 90% of the CPU time in the kernel's clearing of pages and lags of 13 to
21 s. The guest returns every free block of 2 MiB to its host after 2 s. With 16 processes, the first 20 GB,
which were fragments, cost 4 µs a page, and everything after that 180 to 260 µs: 300 MB/s for the whole
machine. A cluster that warms up needs 800 MB/s, and a backlog needs more. This probably explains the earlier
"machine stalls" too.

| Attempt | Result |
|---|---|
| The allocator never returns memory | No gain: the faults are growth, not reuse. |
| Verifying in chunks of 256 to 1,024 signatures | Up to 38% fewer faults in one thread, and 10 to 30% slower. Not adopted. |
| Touching 96 MB at the start | No gain: loading the state uses them. |
| Evicting all but the last 8 MiB of the log from the page cache | Peers that caught up caused 600 to 800 MB/s of disk reads, which delayed votes. |
| `scripts/warm-memory`, which keeps the guest's free memory fragmented | A flood took 3.1 s, after 4.7 to 24.3 s in four runs without it. 44 GiB were too few for 133 operators; 80 suffice. |

The last is a condition of the measurement, not a fix. Without it this machine breaks promise 5 under faults.

## Throughput before and after warm memory

Before flow control and without warm memory, 20,000/s held (submit to proof 2,496 ms), and three runs at 30,000/s
committed 28,195, 14,559 and 12,977/s, the last with a lag of 3,044 ms. The published runs have both.

On 32 cores without IFMA, at 30,000/s offered, three alternating runs committed 6,026, 8,387 and 7,681/s at `e0983b0`
(lag 4,375, 1,952 and 2,115 ms) and 8,024, 8,774 and 8,597/s at `dcef69a` (2,325, 2,023 and 3,361 ms).

## After the fixes to release 0.1.0

The commands are those of [one-machine.md](figures-one-machine.md), and every run is listed.
*Disturbed* means that compilers or simulators ran beside it. Times are in ms.

| Build | Offered per second, duration | Committed per second | Unknown | Proof p99 | Maximum lag | Machine |
|---|---|---|---|---|---|---|
| 305c12a | 25,000, 30 s | 21,938 | 0 | 9,562 | 1,041 | idle |
| 0.1.0 | the same | 21,979 | 0 | 8,423 | 692 | idle |
| 0.1.0 | the same | 22,052 | 0 | 8,179 | 1,161 | idle |
| fbef4c1 | the same | 18,867 | 1,809 | 19,009 | 1,433 | disturbed |
| 4d7d3bd | 20,000, 14 s | 18,859 | 0 | 4,625 | 696 | disturbed |
| 0.1.0 | the same | 19,923 | 0 | 2,756 | 437 | slightly disturbed |
| 4d7d3bd | 20,000, 20 s | 18,005 and 14,477 | 0 and 7 | 8,109 and 14,809 | 1,129 and 1,700 | disturbed |
| 0.1.0 | the same | 18,220 | 0 | 4,252 | 933 | disturbed |
| 4e1ab93 | the same | 12,594 | 1,165 | 20,257 | **3,325** | disturbed, memory not yet warmed |

The saturated rate is unchanged, and 0.1.0 no longer reaches its published 25,000/s on this machine.
**Latency is worse than that of 0.1.0 in every pair.** In 4 s profiles of the first two runs, execution
fell from 13.5% to 9.9% of the CPU, and the main threads rose from 25.6% to 29.8%. The cache of copies
accounts for about 3.6 points of that: hash table inserts, lookups and SipHash. The new failover policy
also made 19,964 hedges against 4,265, when no operator was faulty. Neither is fixed.

33 operators that sent invalid dealings were replaced at 10,000/s:

| Build | Load | Replacement | Unknown | Proof p99 | Maximum lag |
|---|---|---|---|---|---|
| fbef4c1 | 167 s | 124 s | 0 | 4,576, above the limit of 4,000 | 1,550 |
| 4d7d3bd | 117 s, which ended before the switch | 118 s | 0 | 3,866 | 1,281 |

Another 32-core machine, with unwarmed memory, could not carry 10,000/s. There 0.1.0 committed 6,236 to
7,735/s in three runs, one with a lag of 7.1 s and one without a switch. The load driver of 6d126ce
[ran out of descriptors](../decisions/client-failover.md#running-out-of-descriptors) in all three. Its fix was not
run on that machine.
