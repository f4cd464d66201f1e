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
