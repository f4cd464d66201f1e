# Where the time goes on 100 machines

## The question

On 100 machines the acknowledgment's p99 is 400 ms above its median, loss alone nearly doubles the median, and one
period was 4.2 s late. Only drivers' figures and operators' totals exist, so no stage is known to cause any of these.
One machine cannot answer: 100 local operators share their cores, and have neither distance nor a cost for each packet.
The standard cluster is the smallest one on which a quorum, the leader's fan-out and the load are the real ones.

## Method

docs/benchmarks.md has the method. 100 machines of 3 cores, all with IFMA, of which the operator uses 2; five regions with round
trips of 20 to 80 ms; 1,500-byte packets; 80 million receipts with 64 bytes of terms; six drivers of 6 cores in the middle region.
*Loss* adds 1% loss, 10 ms of jitter and 200 Mbit/s; scenarios also cap the disk. Each column is one run. Times are ms, as p50; p99.

**The limit** counts only distance, with a central leader and combiner, whose 67th member is 20 ms away (the drivers' operators
are 12 ms away on average): the client's round trip 24, batch to leader 12, two voting rounds 80, certificate to a quorum 20, shares
back 20, signature to the owner 12. That is **168 ms** for the typical request with no batching and no computation, and 200 from an outer
region. With 33 faulty the 67th member is the farthest honest one, at 20 ms from a central leader, so the limit stays; from an outer leader it
is 40 ms away, and the limit 290 to 360. Batches every 100 ms add 50 at p50 and 99 at p99.

## Before any speed work (b2e7944d)

| | Limit | Healthy, 30,000/s | Healthy, 60,000/s | Loss, 30,000/s | Scenario 9008, 4 to 29 s | 9008, 30 to 59 s |
|---|---|---|---|---|---|---|
| Submission to own batch sent | 0 | 60; 148 | 87; 278 | 92; 235 | 250; 567 | 258; 662 |
| To the proposal | 12 | 82; 174 | 159; 594 | 361; 669 | 560; 1,482 | 598; 999 |
| To its certificate | 40 | 79; 101 | 99; 201 | 112; 152 | 101; 181 | 116; 233 |
| To the commit at the leader | 40 | 89; 111 | 110; 260 | 112; 152 | 100; 207 | 116; 233 |
| To the first block signature | 40 | 100; 198 | 225; 377 | 136; 221 | 259; 828 | 174; 533 |
| To the signature at the owner | 12 | 17; 60 | 17; 56 | 28; 84 | 33; 302 | 34; 85 |
| At the operator in all | 144 | 442; 607 | 776; 1,217 | 854; 1,222 | 1,368; 2,666 | 1,332; 2,069 |
| **Acknowledgment**, median driver | 168 | 488; 836 | 862; 1,614 | 936; 1,515 | 1,303; 2,641 for the whole run | |
| The same, worst driver | | 638; 2,694 | 942; 1,874 | 963; 1,585 | 1,541; 2,990 | |
| Checkpoint proof p99; maximum lag, worst driver | | 4,164; 2,102 | 3,341; 736 | 3,244; 858 | 4,908; 2,349 | |

The worst driver of the first run measured its own machine: its send delay was 544 ms at p99, against 25 to 77 on the others. No run had
an unknown outcome or a violation. The late period of 9008 did not recur on these machines.

When the operators finish each phase of a block, in ms after its proposal; p50; p99 over blocks. The long tail is the last column less the one before.

| An operator | Healthy: half | 90% | The last | 9008, 4 to 29 s, honest: half | 90% | The last |
|---|---|---|---|---|---|---|
| Has the proposal | 25; 32 | 47; 54 | 124; 591 | 27; 70 | 50; 94 | 143; 503 |
| Has its batches | 25; 33 | 46; 60 | 126; 591 | 29; 75 | 54; 166 | 150; 503 |
| Has sent its vote | 38; 47 | 79; 144 | 162; 634 | 44; 135 | 129; 335 | 153; 620 |
| Knows the commit | 194; 227 | 215; 249 | 291; 723 | 232; 375 | 253; 418 | 361; 715 |
| Has sent its share | 219; 265 | 259; 365 | 292; 419 | 272; 464 | 361; 837 | 458; 1,104 |
| Has the signature | 286; 373 | 296; 388 | 378; 715 | 482; 1,086 | 501; 1,318 | 600; 1,499 |

An operator that already has the signature sends no share, so the last share of a healthy block precedes the last commit.

What the machines did, in cores of 3; the median machine and the one at 90%:

| | Healthy, 30,000/s | 60,000/s | Loss | 9008, 30 to 59 s |
|---|---|---|---|---|
| Computing in the operator | 0.76; 0.92 | 1.17; 1.31 | 0.81; 0.94 | 0.99; 1.10 |
| of which signatures, core and sockets, execution, HTTP (median) | 0.28, 0.20, 0.15, 0.06 | 0.49, 0.20, 0.30, 0.07 | 0.28, 0.20, 0.15, 0.05 | 0.32, 0.20, 0.18, 0.12 |
| Sending: the rest of the busy time, mostly the tunnel (median) | 0.55 | 0.64 | 0.63 | 0.93 |
| Waiting for the disk | 0.02; 0.02 | 0.02; 0.02 | 0.02; 0.03 | 0.04; 0.08 |
| Stolen by the host | 0.29; 0.98 | 0.27; 0.98 | 0.43; 1.36 | 0.25; 0.86 |
| Idle, waiting for messages and timers | 1.33; 1.68 | 0.74; 1.15 | 1.03; 1.51 | 0.74; 0.96 |

**Why the last ones were last.** The eight operators that sent the last healthy share most often lost 0.7 to 1.9 cores to their host, and the
first of them also served six times the average load. Stealing freezes a whole machine: the last operator merely *receives* a proposal 77 ms after the 90th, and an
execution job takes 15 ms at p50 and 126 at p99. Healthy quorums leave these machines out, but their own clients wait: the owner's batch, its way to the leader and the
signature's way back account for 250 of the 265 ms by which the slowest 1% exceed the median, and the rounds for 5. With 33 faulty they are in every quorum.

**What follows.** The machines mostly wait, so coordination is what has to change.

1. Under loss and faults, 53 to 64% of the median passes *before the proposal*: owners pace their batches at two rounds, and the leader waits for a quorum's
   reports. The rounds themselves are hardly longer. Our guess that retransmission timeouts slow the rounds was wrong; the defense against them is what costs.
2. A leader in an outer region costs 88 ms for the two rounds, and one combiner on a machine that can freeze costs the tail.
3. Computation limits only the peak rate: at 60,000/s execution takes 49 ms for a block, and waits for a core two thirds as long as it runs.

Cost of the series: 127 core-hours, of which 45 were lost to two faults of our scripts. One stopped the founders 12 s after they first signed, before a late
machine had; the other gave a machine with a slow disk too little time to restore its directory.

## The second question

The simulator says that holding batches by the excess of slow rounds, fetching from near peers and three combiners halve the scenarios' latency, and that
flow control now follows the capacity. Cures that worked in a model have failed on these machines before. Block proofs, packed snapshots and the capacity have not run at full size either.

## After the first changes (3bc731b5)

Other machines of the same kind, all with IFMA. This commit has block proofs, near fetches, the measured hold, three combiners, flow control by the measured
capacity, and packed snapshots. **The changes were not measured one by one on these machines**, and the healthy leader was central by chance, which alone
explains about 50 of the 104 ms that the operators gained. Each of their journal entries has the simulator's figure for that change alone.

| | Limit | Healthy, 30,000/s, 40 s | 75,000/s, 25 s | 150,000/s offered, 20 s | Scenario 201 | Scenario 9008 |
|---|---|---|---|---|---|---|
| Submission to own batch sent | 0 | 41; 108 | 66; 302 | 154; 426 | 229; 511 | 250; 1,057 |
| To the proposal | 12 | 66; 146 | 287; 763 | 373; 659 | 268; 730 | 364; 1,822 |
| To its certificate | 40 | 58; 82 | 194; 206 | 199; 284 | 168; 274 | 180; 391 |
| To the commit at the leader | 40 | 75; 107 | 143; 206 | 198; 284 | 165; 274 | 173; 391 |
| To the first block signature | 40 | 71; 129 | 172; 356 | 237; 373 | 175; 416 | 197; 518 |
| To the signature at the owner | 12 | 13; 45 | 13; 44 | 15; 64 | 23; 76 | 29; 432 |
| At the operator in all | 144 | 338; 461 | 826; 1,382 | 1,201; 1,584 | 1,050; 1,728 | 1,274; 2,730 |
| Acknowledgment, median driver | 168 | 411; 597 | 935; 1,687 | 7,546; timeout | 1,040; 1,931 | 1,389; 10,777 |
| **Submit to block proof**, median driver | 192 | 489; 722 | 1,046; 1,833 | | 1,202; 2,145 | 1,595; 11,008 |
| The same, worst driver | | 545; **903** | 1,090; **2,083** | | 1,258; **2,236** | 1,682; **11,231** |
| Its p99.9 and maximum | | 1,124; 1,535 | 2,451; 2,812 | | 4,300; 6,069 | 12,399; 13,700 |
| Acknowledgment p99; nonce read p99, worst driver | | 714; 716 | 1,809; 1,871 | | 1,998; 2,539 | 11,023; 9,826 |
| Checkpoint proof p99; maximum lag, worst driver | | 2,661; 460 | 3,314; 613 | timeout; 1,102 | 3,500; 1,610 | 11,871; **7,814** |
| Committed per second; honest leaders replaced | | 29,821; 0 | 73,720; 0 | 83,884; 0 | 33,115; 0 | 28,739; 1 |
| Cores computing in the operator; idle; stolen (median) | | 0.81; 1.28; 0.30 | 1.38; 0.82; 0.19 | 1.61; 0.53; 0.22 | 0.98; 0.74; 0.22 | 0.90; 0.84; 0.26 |
| A share is sent: half; 90%; the last (p50) | | 176; 201; 227 | 387; 462; 463 | 562; 642; 642 | 424; 484; 518 | 453; 539; 587 |

The rates are over the time until the last commit. The overload left 77,274 writes unknown at the timeout of 20 s; no other run had any. After a kill of all
100, following the run at 75,000/s, the median operator signed after 14.7 s, and four took 23 to 25 s. Resident memory was 4.7 GB.

**Healthy: 2.5 times the limit at the median, and what stands in the way.** The operators' 338 ms are 41 of waiting for the batch, 54 beyond the distance until the
proposal, 53 beyond it in the two rounds, which the 100 ms pacing of rounds causes in part, and 31 of execution and combining. Another 73 ms are outside the operator: the driver's batching (12), the round trip (24)
and the drivers' own stolen CPU time. The drivers' medians differ by 51 ms and their p99 by 154 on identical loads. The block proof adds 78 ms: a second round
trip, and the wait for the next block's signature when that block has already executed.

**At 75,000/s** the rounds last 200 ms by design, because the committed rate is over 60% of `max_requests_per_second`, although the median machine has 0.8 idle cores.
Signatures take 0.64 cores, or 8.5 µs each with IFMA, and execution 0.35. The p99 is at the 2 s that define the capacity, and 150 s were not run.

**Scenario 9008 failed, and the trace shows the cause of the late periods that had been unexplained.** One honest machine lost 1.6 to 2.4 of its 3 cores to its host,
and ended 100 blocks behind in execution. Sixteen faulty members voted and reported no delay, but withheld their shares, so nothing slowed the registry and
the honest operators could not combine a checkpoint. Ten seconds later, at second 54, all of them refused every write at once, until the faults ended at second 60.
Before that second the median acknowledgment was 1.0 to 2.8 s in each second. Our first guesses were the new overload control and the drivers; the leader's empty blocks and
the zero submissions at all owners ruled both out. See outrunning-the-slowest-member.md.

**Rounds got longer under faults**, from 110 to 170 ms, because voters now wait for batches that the leader used to wait for. The time before the proposal fell by 200 ms and the rounds
rose by 130, so the median gained little on real machines, where the simulator had promised half.

Cost of the series: 126 core-hours, of which 15 were lost to a timeout of our scripts, again for one slow disk.

## The third question

Since 3bc731b5, the refusal of reads, the uplink's ramp and the response to a member that falls behind have changed. Does scenario 9008 now hold on real machines, does a
scenario that nobody has tuned on (41015, drawn at random before its faults were seen), and do 125,000 fresh proofs a second delay the writes?

## With the signing limit (61666895)

A third set of machines, all with IFMA. This commit has the limit of outrunning-the-slowest-member.md, which was removed while the series ran, so **the current code has not been measured
on 100 machines**. In the simulator the limit changes none of these runs. Times are p50; p99.

| | Healthy, 30 s | Healthy beside 125,000 proofs/s, 20 s | Scenario 9008 | Scenario 41015 |
|---|---|---|---|---|
| Submission to own batch sent | 44; 105 | 48; 117 | 222; 446 | 246; 1,962 |
| To the proposal | 60; 140 | 69; 153 | 215; 639 | 404; 2,848 |
| To its certificate | 75; 94 | 83; 100 | 154; 264 | 239; 819 |
| To the commit at the leader | 78; 104 | 87; 118 | 150; 261 | 239; 1,139 |
| To the first block signature | 70; 117 | 78; 133 | 154; 358 | 229; 1,492 |
| To the signature at the owner | 12; 42 | 14; 47 | 26; 424 | 22; 90 |
| Acknowledgment, median driver | 418; 582 | 472; 771 | 965; 6,975 | 4,421; 22,309 |
| The same, worst driver | 457; 894 | 1,027; 3,638 | 1,266; 7,362 | 4,712; 24,364 |
| **Submit to block proof**, median driver | 485; 677 | 556; 937 | 1,131; 7,141 | 7,879; 25,509 |
| The same, worst driver | 553; **1,217** | 1,709; 5,499 | 1,619; **7,603** | 8,582; **26,353** |
| Nonce read p99, median and worst driver | 618, 859 | 1,089, 3,153 | 3,943, 4,455 | 14,220, 14,761 |
| Maximum lag; honest leaders replaced | 627; 0 | 1,123; 0 | **3,674**; 0 | 2,384; **6** |
| Committed per second; unknown outcomes | 29,865; 0 | 29,235; 0 | 30,390; 0 | 26,706; **27,132** |
| Greatest steal of an honest machine, cores | 1.69 | 1.84 | 1.64 | 1.72 |

**The worst driver measures its own machine as much as the registry.** In both healthy series the median driver met all three requirements (block proof 722 and 677 ms,
acknowledgment 597 and 582, nonce 629 and 618), and the worst missed two or three.

**Reads.** Each driver also ran a mirror and a read generator. The operators' stages rose by 40 ms in all. Of 2,500,608 proofs, 111,360 failed with "the answer has no proof", all at two drivers. The
mirrors need machines of their own before this says anything about the target.

**Scenario 9008** kept a median of 0.7 to 1.3 s in the sampled seconds up to 54, and stalled in the last burst. **Scenario 41015** took 3.7 s at p99 in its first half. In the second, 33 members send invalid votes,
withhold their shares from odd peers and drop nonces; the median then stayed at 10 to 16 s while the median operator computed on 0.8 cores and a whole core was idle. Neither is analyzed. Idle machines with refused clients
fit the removed limit, since withheld shares are its trigger, but the simulator shows the same 3.4 s with and without it, and the rounds' p99 of 0.8 to 1.1 s and six replaced leaders point at voting too.
That is the next thing to run and to read.

Cost of the series: 101 core-hours.

## The fourth question

Does scenario 41015 fail without the removed limit, and which other causes do three scenarios show that were drawn at random (463756, 897209, 669832)? The simulator shows none of the real failures, so cures need real traces.

## Without the limit (158b9469)

All machines had IFMA. From here on, times are the worst driver's in ms, one run each, and the stages are p50; p99 at the operators.

| Scenario | Block proof, p50; p99 | Maximum lag | Unknown outcomes | Honest leaders replaced | Own batch | To the proposal | First round | Second round | To the signature |
|---|---|---|---|---|---|---|---|---|---|
| 41015 | 4,524; **24,522** | 2,596 | **22,563** | **4** | 300; 1,970 | 1,223; 4,978 | 447; 901 | 353; 966 | 647; 1,244 |
| 897209 | 1,598; **5,318** | **3,525** | 0 | 0 | 238; 753 | 379; 1,744 | 208; 399 | 190; 399 | 203; 513 |
| 669832 | 2,836; **13,797** | **3,633** | **588** | **1** | 248; 780 | 454; 1,915 | 222; 432 | 202; 432 | 340; 1,046 |
| 463756 | 20,000; **35,075** | **8,066** | **282,107** | **13** | 247; 2,390 | 804; 8,328 | 244; 666 | 184; 1,219 | 379; 1,436 |

So the removed limit was not the cause. [Needed slow voters](../decisions/needed-slow-voters.md) has the causes. The wait for the own batch is overstated in scenarios, because the report cannot tell which
submissions were dropped as copies. In the earlier run of 9008 with the limit, an operator that was to be killed kept logging, so that run was milder than its file. Cost: 135 core-hours.

## The fifth question

All four scenarios failed, and the slowest needed machine was saturated. What does its CPU time go to, what writes the hundreds of megabytes that stall its disk, and do unpaced rounds and
proofs under the last signed block gain on real machines what they do in the simulator?

## With unpaced rounds and pacing by late checkpoints (99e6d76d)

**No machine had IFMA.** From here on a client reads its block proof from a near, quick operator instead of a uniformly drawn one, which is worth up to 90 ms at p50 and 300 at p99.
Scenarios follow each other on one registry, each on its own share of the receipts and after a restart of all operators.

| | Block proof, p50; p99 | Acknowledgment p99 | Maximum lag | Honest leaders replaced | Own batch | To the proposal | First round | Second round | To the signature |
|---|---|---|---|---|---|---|---|---|---|
| Limit, healthy | 192 | 168 | | | 0 | 12 | 40 | 40 | 40 |
| Healthy, 30 s | 376; 604 | 578 | 580 | | 40; 94 | 74; 195 | 63; 89 | 63; 88 | 67; 128 |
| 41015 | 1,851; **5,441** | 5,155 | 1,633 | **4** | 248; 1,129 | 709; 2,185 | 309; 959 | 217; 892 | 451; 1,017 |
| 669832 | 1,604; **8,331** | 7,339 | 1,842 | 0 | 185; 491 | 435; 1,356 | 186; 375 | 173; 410 | 275; 919 |

No outcome was unknown. Healthy, a nonce read took 522 ms at p99 and a checkpoint proof 2,457. The operators' 322 ms are 2.2 times their limit.

A profile of an operator in a burst is flat: verification 37%, execution 19%, the core 16%, HTTP 12%, reads 5% and the log 3.5%. The tunnel and the kernel took as much again as the whole operator.
We considered own IFMA code for signatures. By instruction count it would save 0.15 of a slow machine's cores, for a second verifier that CI cannot run, so we did not write it.

The disks' stalls of 1 to 4 s did not recur once the script stopped copying directories and called `sync`. The machines were others too, so their cause is not established. Cost: 65 core-hours.

## The sixth question

Do smaller batches, fewer TCP acknowledgments, slack in the deadlines and the clients' new retries bring 41015, 463756 and a new scenario (622436) within 3 s? Do mirrors on their own machines serve
125,000 proofs a second without delaying the writes, and do unpaced rounds hold 75,000 transfers a second?

## With slack in the deadlines and packed batches (8f9ce2fa)

All machines had IFMA. On one of them, 1,500 seeded batches got the same verdicts from the AVX2 code, the IFMA code and single verification.

| | Block proof, p50; p99; p99.9; maximum | Acknowledgment p99 | Maximum lag | Honest leaders replaced |
|---|---|---|---|---|
| Healthy, beside 125,000 proofs/s through ten mirrors, 25 s | 440; 730; 1,052; 1,389 | **661** | 386 | 0 |
| 75,000/s, 30 s | 744; **2,669**; 3,064; 3,305 | 2,122 | 821 | 0 |
| 41015 | 1,534; **5,092**; **6,276**; 7,322 | 3,863 | 1,391 | **1** |
| 463756 | 1,293; 2,745; 3,246; 3,522 | 2,477 | 2,004 | 0 |
| 622436, not tuned on | 1,029; 1,811; 2,346; 2,646 | 1,633 | 1,180 | 0 |

No outcome was unknown, and all 3,125,760 proofs verified. In the first two rows one driver lacked CPU time: the other five had a p99 of 563 to 585 and of 1,020 to 1,054. Cost: 91 core-hours.

## The seventh question

Do the remaining known scenarios (9008, 201, 669832, 897209) hold now, and does 41015 with block reads that leave a lagging operator? Why does a restart of all take 19 s on these machines and 8 s alone?

On the same machines afterwards: does 75,000/s hold for 150 s, what commits under overload with and without 33 faulty, does the main job hold with 600 million receipts on a slow disk, and how long does the
rebuild of one loaded operator take?

## Capacity and size (f63593f1)

All machines had IFMA.

**Four scenario runs were invalid, by faults of our scripts.** In 41015, two of six drivers did not start; it still took 5.4 s at p99, while three needed machines lost a third to three fifths of their CPU time.
The script then restarted the operators while a driver was still auditing, and that driver announced its old start time, so 9008, 201 and 897209 ran without their faults. Their p99 of 1.26 to 1.37 s looked like
a success, and only a missing faulty leader gave it away. They show the lossy network alone. The testbed now reports such operators in `faults_not_run`.

| | Block proof, p50; p99 | Committed per second | Maximum lag | Honest leaders replaced |
|---|---|---|---|---|
| 75,000/s for 150 s | 683; 1,062 | 74,851 | 978 | 0 |
| 180,000/s offered for 20 s | timeout | 96,000 in seconds 4 to 35 | 938 | 0 |
| The same while 33 withhold votes and shares | timeout | **33,000** in seconds 4 to 27 | 2,723 | **4** |
| 600 million receipts without terms, a tenth of the writes on old ones, slow disks, 30 s | 395; 631 | 29,813 | 584 | 0 |

The stages at 600 million are those at 80 million: 42, 56, 64, 64, 75 and 14 ms. Memory peaked at 6.3 GiB. A machine's disk did not safely hold 800 million.

**Overload with 33 faulty is a miss.** We did not measure the capacity with those faults; the scenarios commit 40,000 to 45,000 a second for seconds at a time. The run has no trace. Its clients sent 134,000 of 213,000 calls as
hedges, and every vote needs the machines that have the least time to refuse them.

**A restart of all misses 20 s in every run.** In ten restarts at 80 million, the median operator signed after 12 to 20 s and the slowest after 24 to 36 s; at 600 million after 19 and 51 s. A typical
operator reads its snapshot for 5.6 s, verifies the root for 6.2 s, and waits 3.4 s for a quorum. Alone on idle cores all that takes 8.5 s. All machines hash at once, and a few of them are two to three times as slow as the rest.

**A rebuild of one of the 100**, with 23.6 GB of state and 30,000 transfers a second for its first 140 s: the operator voted after 99 s, and had all terms after 240 s. That is 100 MB/s on a link without a cap, while the
tunnel and the operator left no core idle, so it says nothing about the ratio to a link's time. The snapshot arrived in 15 s and loaded in 22; the rest of the 99 s was catching up. The other operators'
block proofs took 556 to 846 ms at p99 over those 150 s, acknowledgments 553 to 683, and nonce reads 514 to 649.

## The eighth question

With the scripts corrected, do 9008, 201, 41015 and two scenarios drawn at random (869698, 361380) hold on the current code?

## Scenarios on the current code (5c874b95)

The machines of the previous series, on which three or more honest ones lost 50 to 60% of their CPU time to their hosts.

| Scenario | Block proof, p50; p99; p99.9; maximum | Maximum lag | Unknown outcomes | Honest leaders replaced |
|---|---|---|---|---|
| 201 | 1,004; 1,661; 3,567; 6,117 | 1,856 | 0 | 0 |
| 9008 | 1,501; **13,566**; **19,903**; **22,888** | 2,560 | 0 | **1** |
| 41015 | 10,428; **22,983**; **30,247**; **34,379** | **5,006** | **72,028** | **5** |
| 869698, not tuned on | 1,684; **8,555**; **11,527**; **13,094** | 1,359 | 0 | **3** |

- **9008.** After second 30 faulty lanes flood, and checkpoints need those machines. Rounds stay at 100 to 160 ms, but only 18,000 to 27,000 requests a second commit for 20 s, so clients queue.
  That fits the pacing by late checkpoints, which keeps promise 5 at the rate of a machine that has less than one core left.
- **41015.** Seven view changes in seconds 30 to 40 commit 4,000 requests a second. Then every vote needs machines with 5% idle time, and the backlog does not drain until the faults end.
  The same scenario took 5.1 s on other machines and 8f9ce2fa, which also had one such machine. **We cannot tell the machines from the later changes** to the pacing and to verification, because no run alternated the builds.
- On such a machine the operator computes on 0.8 cores, of which snapshots, the index, HTTP and reads take a quarter. Suspending those while its vote is needed is untried.

**The run of 361380 is invalid.** The fault `old_disk` of 869698 copies a whole data directory, which a capped disk did not finish within that run, so at least one such member never got as far as its old disk. Our script then restarted
all operators, and 23 had incomplete directories and began to rebuild. 17 of them were not among the next 33 faulty, so the registry lacked a quorum and halted. The one driver that reported found only late periods.

This series and the previous one cost 342 core-hours.

The next series should alternate 8f9ce2fa and the current code on one set of machines.

## The ninth question

Is the 23 s of scenario 41015 a regression after 8f9ce2fa, or the machines? Only alternating both builds on one set of 100 machines can tell, because the simulator shows no difference. The same machines then run
release 0.2.0, so that its figures have a counterpart on equal hardware.

## Two builds and release 0.2.0 on one set of machines

No machine had IFMA, and the receipts had no terms, so that two registries fitted a disk. Hosts took little CPU time: 0.06 cores from the median machine, and up to 1.5 from single ones. *Starved* runs emulate
the earlier hosts: on four honest machines, real-time loops take every core for half of the time, in slices of 5 to 60 ms. The rows are in the order of the runs.

| Run | Build | Proof p50; p99; p99.9; maximum | Maximum lag | Unknown outcomes | Honest leaders replaced |
|---|---|---|---|---|---|
| 41015 | 00db448a | 1,202; **3,157**; 3,658; 4,001 | 1,137 | 0 | **1** |
| 9008 | 00db448a | 946; 2,529; 3,081; 3,159 | 1,051 | 0 | 0 |
| 41015 | 8f9ce2fa | 1,236; 2,338; 2,586; 3,592 | 1,227 | 0 | **1** |
| 41015, starved | 00db448a | 1,466; **3,534**; 4,151; 5,156 | 1,585 | 0 | **1** |
| 41015, starved | 8f9ce2fa | 1,726; **5,876**; **9,846**; **12,903** | 1,833 | 0 | **2** |
| Healthy, no loss, 30 s | 0.2.0 | p99 2,747 to a checkpoint; acknowledgment 657; 1,030 | 336 | 0 | 0 |
| 201 | 0.2.0 | p99 34,037 to a checkpoint | 2,627 | 19,852 | 7 |
| 9008 | 0.2.0 | p99 33,027 to a checkpoint | 1,904 | 120,516 | 10 |
| 41015, starved | 0307f254 | 1,876; **6,490**; **10,248**; **12,749** | 1,970 | 0 | **2** |

- **No regression shows, and the 23 s were the machines.** Each build won one of the two pairs, and one run of a build says little.
- **What decides a run** is how much is lost at the onset. When the invalid votes begin, the first rounds wait for machines that no quorum had needed, and one or two leaders fail to close the period.
  That leaves 50,000 or 85,000 requests waiting. The slowest machines then carry about 36,000 a second against an average load of 34,000, so the backlog stays. In the last run, a host also took 1.5 cores from a fifth honest machine.
- **Release 0.2.0 does not carry these scenarios without IFMA.** Its drivers started 9008 up to 2.7 s late and one wrote no report, so that row is of five drivers. In both runs some operators signed only 4 s before the load.
- **180,000/s offered while 33 withhold votes and shares**, on 941b3185 without loss: 57,000 committed a second, and one honest leader was replaced. The 33,000 before came from [clients that sent only expiring writes](../decisions/client-failover.md).

Two further runs of 8f9ce2fa were lost to our scripts, which started an operator while the killed one still held its port, and saved the other registry's key. For the first reason, one faulty member was absent from
the run of 9008 on 00db448a. The machines also idled for 5 minutes during a build. Cost: 256 core-hours.

## The tenth question

What are the figures of release 0.3.0, on one commit, for every target that needs 100 machines? Two or three registries run side by side on their own machines, which costs the same as one after the other. The seeds were fixed before any run:

- Degraded: 201, 9008 and 41015, which were tuned on, and 264707, 396855, 780993, 855298, 814704, 769385 and 135585, drawn at random.
- Reference, all drawn at random: 901946, 266778, 858685, 605575, 341885, 127103, 874856, 917957, 282933 and 422786.

[The results](cluster-0.3.0.md) have their own entry.
