# Figures of release 0.1.0

The figures below have one kind of fault at a time, and are of release 0.1.0 unless they name a later version.
Unless a row links elsewhere, it is from the [reference cluster](figures-cluster.md#setup): 100
machines of 2 cores in five regions, round trips of 20 to 80 ms, 80 million receipts of 186 bytes and
30,000 transfers/s. Each link has the command and the single runs. Misses of a requirement are bold.

| Measure | Required | Aim | Measured | Roofline | Best peer |
|---|---|---|---|---|---|
| [Submit to proof, p99, 33 faulty](figures-cluster.md#33-faulty-operators) | 4 s | 2.8 s | 2.4 to 3.96 s over 38 faults, median 2.6 s; **5.3 s** with three faulty leaders in a row | 2.2 s, plus 0.6 s for a failed leader and 0.33 s for each faulty successor | none published |
| [The same, healthy](figures-cluster.md#soak) | 3 s | 2.4 s | 2.42 to 2.53 s | 2.2 s | |
| [Lag, healthy, p99](figures-cluster.md#soak) | 800 ms | 300 ms | 261 to 440 ms | 180 ms | |
| [Lag, 33 faulty, maximum](figures-cluster.md#33-faulty-operators) | 3 s | 1.5 s | 0.7 to 1.4 s in each run | 0.8 s with one failed leader | commit gap of alto 3.8 s; [Simplex](figures-peers.md#consensus-with-33-frozen) with our timeouts is as quick or quicker |
| [Acknowledgment, healthy, p99](figures-cluster.md#soak) | 700 ms | 400 ms | 516 to 610 ms; **751 ms** in the first load of a new cluster | 410 ms | Constantinople 385 ms at p75, 50 validators |
| [Peak rate, 100 machines of 4 cores](figures-cluster.md#peak-rate) | 150,000/s | 300,000/s | 199,300/s for 30 s; 207,000/s under overload without flow control | 390,000/s | Constantinople 70,000/s, 50 validators of 16 vCPUs |
| [100 operators on one 32-core machine](figures-one-machine.md) | 30,000/s | 40,000/s | **25,000/s held**; 27,400 to 27,800/s committed of 30,000/s | 67,000/s for signatures alone | Bluestreak 26,000/s on 18 cores, ordering only |
| [Merkle updates on one core](figures-peers.md#state-tree-and-qmdb) | 800,000/s | 1,300,000/s | 911,000/s (**744,000** to 1,549,000); with the holdings index **660,000** to 1,317,000/s | 1.7 times that | QMDB 464,000/s in the same run |
| [Combining with 33 invalid shares](figures-peers.md#threshold-recovery) | 100 ms | 10 ms once known | 27 to 42 ms, and [up to 51 ms](figures-one-machine.md#faults) on a saturated machine; 4.1 ms once known | 25 ms with pairings | commonware 69 to 180 ms in the same run |
| [Restart with an intact disk](figures-cluster.md#outages) | 30 s | 12 s | medians 22 to 27 s, slowest **51 s**; [18 s](figures-recovery.md) on 32 cores | reading and hashing 2.7 GB, and up to 180 s of log | QMDB reopens in 64 s in the same run as our 8 s |
| [Rebuild of 40 GB](figures-recovery.md#empty-disk), times bytes / rate | 1.3 | 1.05 | 1.04 at 622 MB/s; 1.25 and **1.32** at 1,225 MB/s; **1.42** against the disk | 1 | GroveDB 44 s per GB, against our 0.8 to 1.7 |
| [Reads beside writes](figures-cluster.md#reads) | 150,000 checkpoints/s, 90,000 proofs/s | twice that | met with mirrors and batches; **missed as single calls to operators** | 0.3 to 0.5 ms of an operator's CPU for a call through the tunnel | |
| [Operator memory](figures-cluster.md#soak) | 6.5 GB | 5 GB | 4.8 to 5.1 GB; [5.6 GB](figures-recovery.md) in recovery runs | 3.3 GB of records and tree | Aptos specifies 64 GB |

A peer's figure is its published or separately measured one, on other hardware, unless it says "the
same run". [peers.md](figures-peers.md) says what each side omits.

## Where the CPU goes

Percent of one core at the median operator. The roofline is one core of the
[component benchmarks](figures-peers.md), which is about twice as fast as these virtual cores.

| Work | Roofline at 30,000/s | 2 cores, 30,000/s | 4 cores, 200,000/s |
|---|---|---|---|
| Signatures of peers' batches | 10 to 14 | 22 | 124 |
| Execution and trees | 7; 11 with the holdings index | 20, with the index | 53, without |
| Consensus, TLS and BLS checks | 2 for BLS | 14 | 17 |
| Admission, acknowledgments and proofs | | 3 | 12 |
| Log, history index and snapshots | 4 MB/s of log | 3, and 7 more during a snapshot | 7 |
| The machines' network tunnel | | 22 | 32 |
| Idle | | 84 of 200 | 111 of 400 |

The rest is the kernel and the host. An operator sends and receives 1,800 messages and 4.7 MB a second.

