# Needed slow operators on 100 machines

## The question

With 33 faulty operators, every quorum needs the slowest honest machine. [Release 0.3.0](cluster-0.3.0.md) then took 11.5 s (degraded scenario 264707) and 24 s (reference scenario 901946)
from submission to a block proof at p99. Runs on one machine show some causes, but have no distance, no cost for each packet, and no 99 peers for each operator.

1. In these two scenarios, which machines are last, what does their CPU time go to, and where do requests wait?
2. Do the changes that follow from that halve the p99 of ef1f0b38 in both, when the builds alternate on the same machines, three times each?
3. Do new scenarios hold 3 s (degraded) and 2 s (reference), and are the healthy p99 and the capacity no worse?

A quorum of 67 and the packets of 100 lanes are the subject, so no smaller cluster answers. The method is that of docs/benchmarks.md.

The new seeds were drawn at random before any run, and before their faults were seen:

- Degraded: 794683 and 970637.
- Reference: 390569 and 818076.

## Before the changes (17eef146)

100 operators in five regions with round trips of 20 to 80 ms, 80 million receipts with 64 bytes of terms, and 30,000 transfers a second. All machines had IFMA. The first three rows ran on one set of machines of 3 cores,
and the last on one of 2 cores. Loss, jitter and the caps apply to each operator's machine. Each row is one run, and every run is listed. Times are the worst driver's in ms.

Every run starts from a copy of the newly founded registry, 30 s after the last operator signs. That restart finds a snapshot overdue once a multiple of 120 s has passed since the founding, so a snapshot usually overlaps the onset.
The scenarios ran with a profiler for 16 s, and all runs with stage traces and samplers, which took 0.04 to 0.05 cores.

| Run | Block proof, p50; p99; p99.9; maximum | Acknowledgment p99 | Send delay p99 | Maximum lag | Unknown | Honest leaders replaced | Greatest steal of an honest machine, cores |
|---|---|---|---|---|---|---|---|
| Standard, healthy, 30 s | 418; 571; 906; 1,264 | 563 | 25 | 402 | 0 | 0 | 1.27 |
| Degraded 264707 | 1,358; 2,463; 2,784; 2,970 | 2,343 | 52 | 1,289 | 0 | 0 | 0.84 |
| The same, *starved* | 3,069; **10,532**; **19,373**; **22,698** | 10,509 | 7,580 | 2,966 | 0 | **2** | 0.98 |
| Reference 901946 | 2,901; **8,810**; 13,578; 17,781 | 8,284 | 5,217 | 2,766 | 0 | **1** | 0.67 |

No run violated a promise. **Scenario 264707 held 3 s on these machines**, whose hosts took less than the 1.2 to 1.7 cores of the release's slow runs. We then added the starved run: on the honest operators 10, 31, 52 and 63,
real-time loops take every core for half of the time, in slices of 5 to 60 ms. It gives about the release's figure. So the machines decide this scenario, and a comparison of builds needs both variants.

### Where the time goes

Scenarios are shown from second 4 to 30, for honest operators. Times are ms, as p50; p99. [The limit](where-the-time-goes.md#method) counts only distance. The stages omit refused calls.

| | Limit | Healthy | 264707 | 264707, starved | 901946 |
|---|---|---|---|---|---|
| Submission to own batch sent | 0 | 42; 102 | 314; 414 | 199; 1,350 | 121; 1,245 |
| To the proposal | 12 | 78; 148 | 506; 1,253 | 1,469; 3,371 | 758; 2,942 |
| To its certificate | 40 | 79; 101 | 249; 569 | 372; 1,625 | 104; 546 |
| To the commit at the leader | 40 | 79; 101 | 229; 569 | 330; 1,287 | 104; 409 |
| To the first block signature | 40 | 72; 130 | 262; 654 | 538; 1,590 | 217; 994 |
| To the signature at the owner | 12 | 12; 37 | 25; 66 | 26; 88 | 16; 76 |
| At the operator in all | 144 | 368; 483 | 1,637; 2,382 | 3,173; 4,933 | 1,428; 4,376 |
| **Submit to block proof**, whole run | 192 | 418; 571 | 1,358; 2,463 | 3,069; 10,532 | 2,901; 8,810 |
| A vote is sent, after the proposal: half; 90%; the last (p50) | | 36; 57; 97 | 49; 113; 194 | 48; 90; 285 | 28; 64; 114 |
| A share is sent: half; 90%; the last (p50) | | 204; 226; 242 | 576; 623; 682 | 868; 997; 1,259 | 291; 401; 433 |

What the machines did, in cores: the median machine; the one whose votes ended the most round time.

| | Healthy, median | 264707 | 264707, starved | 901946 |
|---|---|---|---|---|
| Computing in the operator | 0.81 | 0.88; 1.05 | 0.85; 0.64 | 0.91; 0.95 |
| of which verification | 0.31 | 0.29; 0.38 | 0.29; 0.31 | 0.30; 0.20 |
| core and sockets | 0.22 | 0.20; 0.27 | 0.20; 0.15 | 0.17; 0.27 |
| execution | 0.14 | 0.14; 0.20 | 0.12; 0.14 | 0.16; 0.31 |
| HTTP and reads | 0.05 | 0.17; 0.11 | 0.16; 0.02 | 0.14; 0.02 |
| serving rebuilds | 0 | 0 | 0 | 0.07; 0.07 |
| Sending: the rest of the busy time, mostly the tunnel | 0.56 | 0.80; 0.65 | 0.83; 0.45 | 0.51; 0.55 |
| Waiting for the disk | 0.01 | 0.01; 0.01 | 0.01; 0.00 | 0.01; 0.00 |
| Taken by the host or the loops | 0.07 | 0.08; 0.69 | 0.17; 1.65 | 0.14; 0.40 |
| Idle | 1.52 | 1.17; 0.60 | 1.09; 0.26 | 0.39; 0.09 |
| Packets a second, both ways | 9,400 | 13,200; 9,700 | 15,600; 7,600 | 5,100; 3,300 |
| Requests a second from its own clients | 248 | 1,042; 330 | 1,123; 19 | 933; 10 |

**Why the last ones were last.** They were slower machines, and had no more work than the others. Clients had already left them, and their syncs took 4 to 9 ms at p50. What remains is what every voter does: verification, execution and the packets of all lanes.
In 901946 the slowest also served 3 MB/s of rebuilds, against 11 on the median machine, and still ran its snapshot and index.

1. **The tail is a queue in the client.** The load reuses a receipt after 2 s. Once a write takes longer, the writes on a busy receipt wait for each other: the send delay is 5 to 8 s at p99, where the operators take under 5 s. Below 2 s it is 52 ms.
2. **The largest stage at the operators is from the batch to its proposal**, with half of the median in both slow runs. The leader waits for reports under a backlog, and with 33 absent those are the slowest machine's.
3. **The onset creates the backlog, and it drains slowly.** In 901946 one vote of the slowest machine took 1.2 s, and the leader was replaced. From second 4 to 10, 7,600 to 15,500 requests a second executed while the median machine had 0.6 to 0.9 idle cores.
   The drain, at up to 50,000 a second, took until second 30. The replacement of a faulty leader then cost another 1.2 s. In the starved run, five leaders took over between seconds 5.5 and 9.9, the last four after complaints of `KeepCommitRate` or `ClosePeriod`;
   afterwards the slowest machine carried about the offered rate, and the backlog stayed until the end.
4. **Copies fill the batches under delay.** They carried 45,000 to 55,000 requests a second in 901946 and up to 54,000 in the starved run, for about 33,000 executed. Without starvation, 264707 had almost none.
5. **Without starvation, 264707 mostly waits.** Rounds take 237 ms: 90 on the last voter's links, 74 in its wait for batches, and 66 until its vote. Owners pace their batches and the leader holds them by the round, so the stages add up to seven rounds.

Cost: 83 core-hours.

## After the changes

**The changes do not halve the p99 of 901946, and no reference run holds 2 s.** In three alternating pairs, 9be6c682 took 12.3, 13.6 and 6.0 s, and ef1f0b38 9.5, 17.1 and 18.2 s.
The medians differ by 28%, which is less than the runs of one build do. The new reference seeds took 20 s and 10.6 s. Every reference run replaced an honest leader.

**Nor do they halve the p99 of the starved 264707: ef1f0b38 was faster in two of three pairs.** It took 20.8, 3.3 and 2.8 s, and ec4ab544 7.3, 12.7 and 6.8 s. The changes have the lower worst run, and no unknown outcome there, but twice the median.
Three pairs with this spread show no gain, and do not exclude a regression. The new degraded seeds hold 3 s, with 2.4 and 2.6 s, although the first replaced two honest leaders.
The healthy p99 (549 and 513 ms, against 559 and 533) and 75,000 transfers a second (1,310 ms against 1,423, in one pair) are no worse. For lack of time, 264707 did not run without starvation.

The method is the same, without the profiler. Each letter is one set of machines: B has 2 cores each, and A and C have 3. Rows are in the order of the runs, and times are the worst driver's in ms.
A period is late above 3 s of lag. Steal is the mean over the load, in cores, of the honest machine with the most; it omits the loops of a starved run.
A request with an unknown outcome has timed out, so the percentiles of runs with many of them are lower bounds. No run had an unexpected outcome, or a violation other than late periods.

| Run | Build | Block proof, p50; p99; p99.9; maximum | Acknowledgment p99 | Maximum lag (late periods) | Unknown | Honest leaders replaced | Greatest steal |
|---|---|---|---|---|---|---|---|
| A: 264707, starved, variant 1 | prototype | 18,027; **36,715**; 51,204; 55,257 | 36,080 | 5,985 (3) | 464,478 | 6 | 1.10 |
| A: 264707, starved, variant 2 | prototype | 3,460; **10,799**; 18,540; 25,707 | 10,271 | 2,496 (0) | 0 | 4 | 0.70 |
| A: 264707, starved, variant 3 | prototype | 1,270; **3,523**; 4,645; 7,293 | 3,395 | 1,173 (0) | 0 | 0 | 0.71 |
| B: 901946 | 9be6c682 | 4,863; **12,310**; 20,304; 27,456 | 12,327 | 2,908 (0) | 1,065 | 1 | 0.90 |
| B: 901946 | ef1f0b38 | 3,624; **9,505**; 14,390; 18,238 | 9,324 | 2,899 (0) | 0 | 2 | 0.85 |
| B: 901946 | 9be6c682 | 5,422; **13,569**; 19,931; 31,246 | 12,750 | 3,291 (1) | 12 | 2 | 1.11 |
| B: 901946 | ef1f0b38 | 5,284; **17,132**; 30,763; 38,936 | 16,931 | 3,464 (2) | 214 | 6 | 0.92 |
| B: 901946 | 9be6c682 | 2,372; **5,969**; 7,797; 11,100 | 5,881 | 3,055 (1) | 0 | 1 | 0.73 |
| B: 901946 | ef1f0b38 | 4,359; **18,207**; 24,900; 28,568 | 18,427 | 2,893 (0) | 10,161 | 2 | 0.97 |
| B: 901946 | 5c52241b | 6,622; **15,630**; 25,690; 32,787 | 15,743 | 2,486 (0) | 1,009 | 2 | 0.84 |
| B: 901946 | ef1f0b38 | 7,770; **21,005**; 34,172; 42,743 | 25,595 | 3,632 (1) | 64,262 | 6 | 1.05 |
| B: 901946 | 5c52241b | 7,071; **29,027**; 39,143; 50,625 | 29,913 | 4,639 (1) | 162,697 | 3 | 1.05 |
| B: 901946 | ef1f0b38 | 4,528; **15,348**; 24,230; 31,903 | 15,328 | 4,537 (2) | 0 | 2 | 0.87 |
| B: 901946 | 5c52241b | 6,130; **20,357**; 33,730; 38,511 | 22,551 | 2,086 (0) | 889,088 | 6 | 0.99 |
| B: 390569 | 9be6c682 | 4,956; **20,000**; 27,050; 33,647 | 23,428 | 2,481 (0) | 230,270 | 6 | 0.98 |
| B: 818076 | 9be6c682 | 3,106; **10,600**; 15,837; 18,591 | 10,221 | 2,895 (0) | 0 | 2 | 0.64 |
| C: healthy, 30 s | ec4ab544 | 338; **549**; 690; 951 | 478 | 285 (0) | 0 | 0 | 1.71 |
| C: healthy, 30 s | ef1f0b38 | 345; **559**; 758; 1,091 | 496 | 313 (0) | 0 | 0 | 1.66 |
| C: healthy, 30 s | ec4ab544 | 339; **513**; 633; 874 | 503 | 334 (0) | 0 | 0 | 1.23 |
| C: healthy, 30 s | ef1f0b38 | 354; **533**; 788; 1,035 | 497 | 476 (0) | 0 | 0 | 1.96 |
| C: 75,000 a second, 150 s | ec4ab544 | 474; **1,310**; 1,663; 2,163 | 1,000 | 776 (0) | 0 | 0 | 1.53 |
| C: 75,000 a second, 150 s | ef1f0b38 | 456; **1,423**; 1,874; 2,332 | 1,105 | 1,061 (0) | 0 | 0 | 1.78 |
| C: 264707, starved | ec4ab544 | 1,190; **7,272**; 13,078; 16,593 | 6,976 | 3,057 (1) | 0 | 3 | 0.84 |
| C: 264707, starved | ef1f0b38 | 10,608; **20,803**; 29,303; 33,250 | 25,319 | 10,392 (4) | 165,720 | 9 | 1.53 |
| C: 264707, starved | ec4ab544 | 1,250; **12,686**; 18,236; 21,686 | 12,312 | 4,032 (1) | 0 | 3 | 1.52 |
| C: 264707, starved | ef1f0b38 | 1,338; **3,271**; 3,835; 4,158 | 2,865 | 1,493 (0) | 0 | 0 | 1.07 |
| C: 264707, starved | ec4ab544 | 1,635; **6,762**; 11,054; 14,031 | 6,229 | 1,385 (0) | 0 | 2 | 1.12 |
| C: 264707, starved | ef1f0b38 | 1,082; **2,784**; 3,291; 3,672 | 2,672 | 1,536 (0) | 0 | 1 | 1.47 |
| C: degraded 794683 | ec4ab544 | 901; **2,378**; 2,858; 3,479 | 2,218 | 1,752 (0) | 0 | 2 | 1.24 |
| C: degraded 970637 | ec4ab544 | 971; **2,572**; 3,105; 3,685 | 2,034 | 1,759 (0) | 0 | 0 | 0.89 |

- **The prototype** preceded 9be6c682, had switches, and lacked its rule that orders batches just before their omission is overdue. No baseline ran on those machines.
  Variant 1 has a wait target of 400 ms for unreported batches, and batches at most 200 ms apart. It was the first run after the disks were capped: syncs stalled for up to 3.9 s on needed machines, and almost nothing committed from second 5 to 14.
  Variant 2 is the same without the limit from a standing queue; two of its leaders were replaced for `OrderBatches`. Variant 3 has a wait target of 200 ms, batches at most 240 ms apart, and a window that follows the rounds.
- **5c52241b is a failed attempt**, and was reverted. It took no checkpoint rate from a stalled period, and did not count pacing as the operator's own saturation. It took 15.6, 29.0 and 20.4 s, against 21.0 and 15.3 s of ef1f0b38 in between.
  We aborted its run of 390569 without a result, when we decided to revert it.
- **ec4ab544** is 9be6c682 with an estimate of 110% of the committed rate behind a standing queue, instead of 70%. It did not run on B. Later, 421d4fd2 shortened the longest shedding from 4.4 to 3.3 s; that build ran only in the simulator.
- **C also ran the simulator** between two runs. With ec4ab544, 20,000 seeds passed. With 421d4fd2, 19,999 other seeds passed, and in seed 4043000180 a membership change was not complete 60 s after the faults.
  Of its 800 runs of `overload` and `overload-frozen` with 7 operators of 0.3 cores, one had a late period, of 3,063 ms.

### Where the time goes now

From second 4 to 30, for honest operators, in the first run of each build. Times are ms, as p50; p99. The columns "before" are from above, on other machines.

| | Limit | 901946, before | 901946, ef1f0b38 | 901946, 9be6c682 | Starved, before | Starved, ef1f0b38 | Starved, ec4ab544 | Healthy, ec4ab544 |
|---|---|---|---|---|---|---|---|---|
| Submission to own batch sent | 0 | 121; 1,245 | 136; 2,052 | 163; 1,379 | 199; 1,350 | 191; 6,682 | 242; 1,928 | 42; 96 |
| To the proposal | 12 | 758; 2,942 | 854; 2,774 | 688; 3,098 | 1,469; 3,371 | 1,733; 8,310 | 1,024; 3,096 | 53; 98 |
| To its certificate | 40 | 104; 546 | 113; 749 | 135; 436 | 372; 1,625 | 430; 1,296 | 237; 755 | 56; 64 |
| To the commit at the leader | 40 | 104; 409 | 113; 449 | 134; 332 | 330; 1,287 | 379; 1,866 | 237; 1,028 | 56; 64 |
| To the first block signature | 40 | 217; 994 | 220; 750 | 270; 674 | 538; 1,590 | 524; 1,148 | 420; 1,349 | 57; 92 |
| To the signature at the owner | 12 | 16; 76 | 17; 64 | 16; 67 | 26; 88 | 22; 90 | 26; 94 | 12; 36 |
| At the operator in all | 144 | 1,428; 4,376 | 1,589; 3,864 | 1,515; 4,252 | 3,173; 4,933 | 4,333; 10,696 | 2,491; 4,575 | 278; 359 |
| **Submit to block proof**, whole run | 192 | 2,901; 8,810 | 3,624; 9,505 | 4,863; 12,310 | 3,069; 10,532 | 10,608; 20,803 | 1,190; 7,272 | 338; 549 |
| A vote is sent: half; 90%; the last (p50) |  | 28; 64; 114 | 30; 94; 264 | 38; 108; 186 | 48; 90; 285 | 37; 59; 360 | 45; 72; 150 | 26; 46; 87 |
| A share is sent: half; 90%; the last (p50) |  | 291; 401; 433 | 314; 430; 446 | 374; 478; 524 | 868; 997; 1,259 | 1,164; 1,190; 1,562 | 684; 729; 926 | 140; 160; 178 |

What the machines did, in cores: the median machine; the one whose votes ended the most round time.

| | 901946, before | 901946, ef1f0b38 | 901946, 9be6c682 | Starved, before | Starved, ef1f0b38 | Starved, ec4ab544 | Healthy, ec4ab544 |
|---|---|---|---|---|---|---|---|
| Computing in the operator | 0.91; 0.95 | 0.86; 0.73 | 0.93; 0.78 | 0.85; 0.64 | 0.43; 0.31 | 0.67; 0.47 | 0.72 |
| of which verification | 0.30; 0.20 | 0.30; 0.24 | 0.31; 0.17 | 0.29; 0.31 | 0.09; 0.09 | 0.18; 0.18 | 0.20 |
| execution | 0.16; 0.31 | 0.15; 0.12 | 0.17; 0.29 | 0.12; 0.14 | 0.04; 0.04 | 0.10; 0.10 | 0.11 |
| The rest of the busy time: the tunnel, and any loops | 0.51; 0.55 | 0.47; 0.43 | 0.43; 0.26 | 0.83; 1.90 | 0.61; 1.12 | 0.79; 1.81 | 0.55 |
| Waiting for the disk | 0.01; 0.00 | 0.01; 0.01 | 0.01; 0.00 | 0.00; 0.00 | 0.01; 0.01 | 0.01; 0.00 | 0.01 |
| Taken by the host | 0.14; 0.40 | 0.12; 0.02 | 0.15; 0.85 | 0.17; 0.20 | 0.12; 1.36 | 0.12; 0.32 | 0.10 |
| Idle | 0.39; 0.09 | 0.48; 0.80 | 0.41; 0.10 | 1.09; 0.26 | 1.80; 0.21 | 1.35; 0.40 | 1.56 |
| Requests a second from its own clients | 933; 9.73 | 928; 1,078 | 1,027; 0 | 1,123; 19 | 515; 55 | 1,067; 219 | 246 |

### Why the last machines were last

In 901946, the hosts took 0.6 to 1.1 of the 2 cores from the slowest honest machines, in every run and mostly from the same ones. With 9be6c682 the slowest had no clients, served a fifth of the median's rebuilds, and was idle for 0.1 cores.
It had no more work than the others, and needed 0.29 cores for the execution that took the median machine 0.17. The rest went to verification, the core and the packets of all lanes.

In the starved run of ec4ab544, the four starved machines ended 50 rounds, and two from which the hosts took 0.9 and 1.3 cores ended 16; each other machine ended at most 0.5 s of round time. They received a fifth to a half of the median's requests from clients, and their syncs took 2 to 5 ms at p50.
In the traced run of ef1f0b38, the hosts also took 1.0 and 1.4 cores from two of the starved machines, so that pair favors the changes, and so does its column above.

### What stands in the way

1. **The slowest needed machine barely executes the offered rate.** The scenario offers 30,000 transfers a second, and 45,000 in bursts. From second 30 of 901946, the equivocating operators vote but send invalid shares, so each checkpoint needs every honest machine.
   In the first run of 9be6c682, the slowest then executed 26,000 a second on average with under 0.1 idle cores, and stayed up to 90,000 requests behind. A backlog cannot drain at that rate.
2. **The onset creates a backlog of 5 s, with either build.** From second 4 to 12, the traced runs executed 3,500 to 21,000 requests a second with the changes, and 2,200 to 25,000 without.
   The median machine had 0.5 to 1.1 idle cores. With 9be6c682, most of those rounds ended with the vote of one of three saturated machines. Requests that were due from second 10 to 16 took 12 to 15 s at p99 with all three builds, so the onset alone misses the target.
3. **A machine that is not needed falls behind, and is then needed.** While the rebuilt operators signed, the others drained the backlog at up to 60,000 a second, and the slowest fell 240,000 requests behind in one run of 5c52241b, and 320,000 in another and in one of ef1f0b38.
   In those two, the registry executed under 15,000 a second in most periods from second 34 until that machine had caught up, 14 to 18 s later. Each replaced four honest leaders for `OrderBatches` meanwhile.
4. **The ordering rate oscillates under late checkpoints.** In the first run of 9be6c682, it fell three times from over 30,000 a second to between 5,000 and 18,000, each time after a lag of 1.7 s or more, with rounds of 92 ms and an idle core on the median machine.
   In that of 5c52241b, a leader proposed empty blocks for 2 s and almost empty ones for 2 s more, and its successor ordered 50 to 100 batches a block within 0.5 s. We attribute both to the checkpoint pacer, whose limit is not traced.
5. **Faulty lanes on slow machines cost honest leaders.** Scenario 390569 kept the offered rate until second 30. With 33 faulty lanes, invalid votes and invalid shares, it then committed 1 to 4 blocks and about 17,000 requests a second,
   and six honest leaders were replaced for `OrderBatches`. That run has no stage trace.
6. **In the starved run, the onset replaces honest leaders, and the backlog then lasts until the faults change.** With ec4ab544, a faulty leader stalled for 1.3 s, and the next four leaders were replaced for `ClosePeriod` within 1.7 s; two were honest.
   The registry executed 3,600 requests a second in seconds 4 and 5, and the median latency stayed at 4 to 5 s until second 24. Rounds took 295 ms on average, of which 127 were the last voter's wait for batches, verification, execution and sync.
   The difference to the two fast runs of ef1f0b38 arises there too: for requests due in second 4, one driver's median was 7.3 and 5.3 s with ec4ab544, against 2.7 and 1.9 s. From second 32 the builds were alike.
   Those four runs have no stage trace, so we do not know the cause.

Cost: 59 core-hours on A, 151 on B and 222 on C, which includes about 23 for the simulator.
