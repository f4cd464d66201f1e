# Release 0.3.0 on 100 machines

[The question and the seeds](where-the-time-goes.md#the-tenth-question) were fixed first. The method is that of docs/benchmarks.md: 100 operators in five regions with round trips of 20 to 80 ms,
80 million receipts with 64 bytes of terms, and 30,000 transfers a second. All machines had IFMA. Times are the worst driver's in ms, and each row is one run. Misses of the p99, the lag, the outcomes and the leaders are bold.

Registries A and B ran fe93a0bd, side by side on their own machines. The others ran 34117b76, which adds two small fixes and is the release's operator. All operators were killed before each run, and a
registry was founded again after each scenario with a disk fault. **No run violated promises 1 to 4.**

## Standard machines

| Run | Block proof, p50; p99; p99.9; maximum | Median driver's p99 | Acknowledgment p99 | Nonce p99 | Checkpoint proof p99 | Maximum lag | Unknown | Honest leaders replaced |
|---|---|---|---|---|---|---|---|---|
| Healthy, 60 s, registry A | 423; **1,815**; 2,185; 2,735 | 1,267 | 1,430 | 1,350 | 2,879 | 751 | 0 | 0 |
| The same, registry B | 349; 531; 622; 1,047 | 470 | 480 | 441 | 2,416 | 327 | 0 | 0 |
| Beside 125,000 proofs/s, 30 s, A | 516; **1,856**; 2,140; 2,408 | 569 | 1,389 | 1,403 | 3,081 | 805 | 0 | 0 |
| Beside 1,250,000 requested proofs/s, 30 s, A | 441; 652; 811; 1,143 | 609 | 615 | 1,581 | 2,512 | 425 | 0 | 0 |
| 75,000/s for 150 s, A | 466; 1,383; 1,890; 2,350 | 721 | 1,047 | 1,008 | 2,727 | 802 | 0 | 0 |
| 60,000/s for 60 s while 33 withhold votes and shares, B | 16,041; **32,572**; 44,426; 50,837 | 31,915 | 32,677 | 8,467 | 33,470 | **4,218** | **672,045** | **3** |

- **The worst driver and the hosts decide the healthy p99.** B met every requirement, and five of its six drivers met the aim of 0.5 s. A missed them at the same time and on the same build, in two episodes of 10 s.
  Its drivers sent up to 145 ms late at p99, against 25 on B. We suspect the hosts, but did not keep that run's traces. In the third row one driver sent late; the other five had 556 to 581 ms.
- **Reads.** Ten mirrors of 3 cores, which also generated the reads, served all 3,502,080 proofs of the third row in batches of 256. Of ten times as many they served 397,000 a second and refused most of the rest;
  1.2% failed with `not_signed`, and none was invalid. The writes' p99 rose by about 0.1 s, and a nonce read took 1.6 s.
- **Overload**, 180,000 a second for 30 s on B: 96,500 committed a second with no leader replaced, and 87,800, or 91% of that, while 33 withheld votes and shares, with one honest leader replaced.
- **The last row is a collapse**, three minutes later on the same machines: 38,600 a second. For 40 s, hosts took 1.8 to 2.3 of the 3 cores of two needed machines. Once that ended, the rate averaged 98,000.
- **Kill of all**, with the start at once: in eight restarts the median operator signed after 7.7 to 10.1 s. The slowest took 10.9 to 17.6 s in seven, and **38.9 s** in one, on the machine that then lost 2 cores.
  In eight restarts with the degraded disks and network, the slowest took 18.5 to 25.9 s. Release 0.2.0 took 20 to 47 s on [other machines](where-the-time-goes.md#two-builds-and-release-020-on-one-set-of-machines).
- An operator's memory peaked at 4.2 to 4.9 GiB, and at up to 5.2 GiB with 75,000 a second or more.

## Degraded scenarios

| Run | Block proof, p50; p99; p99.9; maximum | Median driver's p99 | Acknowledgment p99 | Nonce p99 | Checkpoint proof p99 | Maximum lag | Unknown | Honest leaders replaced |
|---|---|---|---|---|---|---|---|---|
| 201, A | 871; 2,162; 3,414; 4,047 | 2,047 | 2,068 | 2,419 | 3,441 | 1,320 | 0 | **1** |
| 9008, B | 892; 1,672; 2,046; 2,518 | 1,580 | 1,558 | 1,696 | 3,211 | 1,195 | 0 | 0 |
| 41015, A | 1,417; **5,306**; 7,399; 8,470 | 3,126 | 4,320 | 4,438 | 5,676 | 2,555 | 0 | **2** |
| 264707, B | 2,059; **11,530**; 16,339; 19,245 | 11,338 | 10,542 | 7,017 | 12,125 | 2,672 | 0 | **6** |
| 396855, A | 1,311; **5,857**; 7,005; 9,421 | 3,617 | 5,140 | 4,396 | 6,280 | **3,013** | 0 | **1** |
| 780993, A | 1,050; 1,718; 2,154; 3,087 | 1,650 | 1,618 | 1,923 | 3,319 | 1,088 | 0 | 0 |
| 814704, B | 752; 1,888; 2,312; 2,527 | 1,858 | 1,732 | 1,921 | 3,245 | 1,782 | 0 | 0 |
| 769385, C | 2,075; **6,405**; 8,499; 10,378 | 5,609 | 5,869 | 4,916 | 6,810 | 2,739 | 0 | **2** |
| 855298, D | 813; 2,239; 2,724; 3,368 | 2,160 | 1,998 | 2,148 | 3,755 | 1,977 | 0 | **2** |
| 135585, D | 1,482; **7,663**; 8,343; 13,778 | 7,021 | 7,577 | 4,669 | 8,726 | 1,974 | 0 | **1** |
| 264707 again, C | 1,583; **9,055**; 12,238; 13,779 | 7,548 | 8,532 | 6,608 | 9,710 | 2,610 | 0 | **1** |
| 201 with 5% deals, B | 796; 1,501; 2,049; 2,439 | 1,491 | 1,427 | 1,701 | 3,088 | 1,143 | 0 | **1** |

**Five of the ten hold 3 s, and the worst takes 11.5 s.** No outcome was unknown. Promise 5 was broken once, by 13 ms.

The reports of the first runs of 769385, 855298 and 135585 were lost unread: the drivers' directories exceeded the limit of one fetch, and we gave the machines back in the same step. Those three ran again on C and D.

**Bottleneck.** 264707 was repeated to get machine samples. Its faulty members withhold their votes, so each round needs two honest machines that lost 1.2 to 1.7 of 3 cores throughout. Commits stopped for 2 to 3 s at the onset and again after the
first burst. Once the faulty members voted again, the backlog drained at 55,000 to 75,000 a second, and the p99 was 1.5 s. In the other slow runs with samples, hosts took up to 1.2 and 1.6 cores, but they took 1.5 in 855298 too, which passed.

## Reference scenarios

Machines of 2 cores, packets of 60,000 bytes and three drivers of 8 cores.

| Run | Block proof, p50; p99; p99.9; maximum | Median driver's p99 | Acknowledgment p99 | Nonce p99 | Checkpoint proof p99 | Maximum lag | Unknown | Honest leaders replaced |
|---|---|---|---|---|---|---|---|---|
| 858685 | 1,302; **4,302**; 5,656; 10,227 | 4,141 | 4,092 | 3,312 | 4,948 | 1,232 | 0 | **1** |
| 874856 | 2,878; **14,241**; 20,766; 24,983 | 13,953 | 14,067 | 7,503 | 14,756 | 1,876 | 0 | **4** |
| 282933 | 958; **2,404**; 7,298; 8,078 | 2,387 | 2,181 | 2,096 | 3,366 | 972 | 0 | 0 |
| 901946 | 5,595; **23,883**; 34,975; 39,599 | 16,839 | 23,328 | 5,187 | 24,895 | 1,814 | **169** | **2** |
| 266778 | 1,035; **2,491**; 2,810; 3,404 | 2,406 | 2,327 | 2,280 | 3,681 | 1,790 | 0 | 0 |
| 341885 | 1,024; **5,159**; 5,765; 6,545 | 4,702 | 4,846 | 3,665 | 5,921 | 2,920 | 0 | **1** |
| 605575 | 1,005; **2,394**; 2,843; 3,913 | 2,323 | 2,168 | 2,058 | 3,217 | 1,050 | 0 | 0 |
| 127103 | 1,599; **5,181**; 6,158; 8,406 | 4,398 | 4,417 | 4,377 | 5,366 | 2,421 | 0 | **2** |
| 917957 | 2,684; **10,741**; 15,351; 18,018 | 10,215 | 10,349 | 5,553 | 11,264 | 2,430 | 0 | **2** |
| 422786 | 895; **2,690**; 3,112; 4,359 | 2,577 | 2,624 | 2,745 | 3,923 | 1,246 | 0 | 0 |
| 874856 with old receipts and 5% deals | 13,720; **29,114**; 36,829; 45,468 | 28,851 | 31,140 | 8,659 | 31,428 | 2,094 | **969,251** | **5** |

**None of the ten holds 2 s.** The operator, the kernel and the tunnel share two cores here. In 874856 and 605575 the median honest machine had 0.4 idle cores over the whole run, and the busiest 0.1; hosts took up to 0.9.
So a burst exceeds the capacity of the slowest needed machine, and every lost second stays as a backlog. In 901946 the honest machines also served 33 rebuilds.

The last row has 160 million receipts without terms, of which 20 million are active. It committed only 18,700 a second; we did not separate the costs of old receipts and of deals.
Its three histories, with 3,513,314 writes and 733,797 proofs, have no violation when checked together.

Release 0.2.0 then ran two of the scenarios on the same machines, without the faults that concern block proofs:

| Scenario | Checkpoint proof p99, 0.2.0 | 0.3.0 | Unknown outcomes, 0.2.0 | Honest leaders replaced, 0.2.0 |
|---|---|---|---|---|
| 605575 | 7,286 | 3,217 | 0 | 4 |
| 874856 | 23,377 | 14,756 | 28,217 | 9 |

Its first attempt sent nothing, because our script passed an option that it lacks. Cost of these series: 709 core-hours.

## What is left

The best published p99 that tolerates a third is Raptr's 0.91 s, for ordering alone on 48 vCPUs a machine.

The misses with faults that we examined have one cause: with 33 faulty members, no honest machine can be left out, and the slowest has no reserve. CPU savings of a tenth did not change that. Untried:

- An operator that is short of CPU time sheds all its clients at once; they cause [about 40% of its load](../decisions/starved-operators.md).
- Fewer packets for each batch. The kernel and the tunnel take as much as the operator.
- A longer first term for a successor, which would weaken the guarantee for five faulty successors.

## Beside release 0.2.0

The manual's figures of 0.3.0, with those of 0.2.0. The last rows are [of the components and clients](figures-0.3.0.md).

| Measure | 0.3.0 | 0.2.0 |
|---|---|---|
| Acknowledgment, p99 | 0.48 and **1.4 s** | 0.85 s |
| Submit to proof, p99 | 2.42 and **2.88 s** | 2.62 s |
| Submit to proof, p99, degraded scenarios 201 and 9008 | 3.4 and 3.2 s | 5.3 and 11.4 s |
| Submit to proof, p99, two of those on the same machines | 3.2 and 14.8 s | 7.3 and 23.4 s |
| Maximum lag in the twenty scenarios | **3.01 s** | 4.2 s |
| Unknown outcomes; honest leaders replaced | **169**, all in one scenario; **up to 6** a run | up to 28,000; 9 |
| Submit to block proof, p99, at 75,000/s for 150 s | 1.4 s | 60,000/s for 30 s |
| Committed of 180,000/s offered | 96,000/s; 88,000/s with 33 faulty | 41 to 64% of the capacity |
| Fresh proofs a second through ten mirrors; block proof p99 beside them | 125,000; **1.9 s**, and 0.58 s at the other drivers | 90,000 |
| Kill of all until the slowest signs | 11 to 18 s in seven runs, **39 s** in one; **51 s** with 600 million receipts † | 27 to 40 s |
| Merkle updates/s on one core, 80 million records; at least 911,000 | **907,000; 574,000** | 446,000; 443,000 |
| Combining with 33 invalid shares, ms; at most 42 | 40; **54** | 43; 52 |
| Rebuilding 40 GB at 610 MB/s, in link times; at most 1.3 | 1.19; 1.23 | 1.25; 1.31 |
| Bulk transfers/s, JavaScript | 6,100; **4,500** | 7,500; 4,300 |
| Python | **4,900; 4,000** | 5,900; 4,200 |
| `transfer-file` | 14,000; 11,000 | 11,500; 11,400 |
| A portfolio of 5,000 receipts, slowest client, s | 1.3; 1.7 | 1.4; 2.4 |
| Importing 100,000 rows, s | 7.6; 10.5 | 8.7; 11.8 |

For ten harvests, with 0.2.0 in parentheses and `*` for extrapolations:

| Receipts ever issued | 8 million | 80 million | 800 million |
|---|---|---|---|
| Ledger in memory, GiB | 1.2 (1.2) | 4.3 (4.3) | 6.7 (37*) |
| [QMDB](../decisions/ten-harvests.md#figures-with-interleaved-hashing) in memory; in files, GiB; one run | 0.9; 1.7 | 2.2; 17 | 15*; 173* |
| [Executing a transfer](../measurements/figures-0.3.0.md#components), us | 1.7 (2.6) | 2.6 (3.9) | 2.4 |
| Loading a snapshot, s | 1.2 (1.7) | 5.2 (9.3) | 8.7 (90*) |
| [Restart](../decisions/restart.md#at-800-million-receipts) with 11 million logged transfers, until consensus starts, s | | 8.0 (12.5) | 12.0 |
