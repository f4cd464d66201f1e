# 100 machines

## Setup

| | |
|---|---|
| Operators | 100 virtual machines with 2 AMD EPYC cores and 8 GiB. Their speeds differ by up to a factor of 2, and their traffic passes through a tunnel that uses their cores. |
| Network | Five regions in a line, with round trips of 20 ms between neighbors and 80 ms between the ends. Operator `i` is in region `i mod 5`. |
| Clocks | Not synchronized. After 100 minutes they were 149 ms behind to 126 ms ahead of the driver's, which adds to the lag. |
| State | 80 million receipts with 128 bytes of terms, so 186 bytes each or 15 GB; 2 million accounts; pruned history; a snapshot every 120 s |
| Load | [Skewed, with regional bursts](../../docs/testbed.md#load), at 30,000 transfers/s, from an 8-core machine in the middle region |

Signatures and `fsync` are always on, and each driver checks its own history against the five
promises. Rows marked † and the first fault run are from commit `dcef69a`, the last change of behavior.
Rows marked * and the second fault run are from `7e73b76` or `232fc81`. All other figures are from `9e35d00` or
`786a4c3`, before [flow control](../../docs/protocol/consensus.md#flow-control). Times are in ms unless stated.

`addresses` has one `HOST:PORT` line for each operator:

```sh
scripts/cluster layout addresses layout --test-receipts 80000000 --test-accounts 2000000 \
  --terms-bytes 128 --parameter switch_deadline_ms=20000    # then copy layout to every machine
scripts/cluster install layout INDEX operator               # on each operator's machine
scripts/cluster start operator &                            # the same; append a fault file for faults
scripts/cluster wait layout                                 # on the driver
scripts/cluster load layout --rate 30000 --seconds 300 --report report.json
```

## Soak

Six consecutive loads of 300 s from two alternating drivers (`--partition`, `--start-unix-ms`). All 54
million transfers committed, without a violation. One machine disappeared, for an unknown reason,
between minutes 7 and 12.

| Minutes | Acknowledgment p50, p99 | Submit to proof p99 | Lag p50, p99, maximum |
|---|---|---|---|
| 0 to 5 | 390, 516 | 2,477 | 272, 356, 361 |
| 5 to 10 | 404, 563 | 2,481 | 288, 393, 407 |
| 10 to 15 | 406, 595 | 2,472 | 281, 385, 481 |
| 15 to 20 | 405, 610 | 2,506 | 298, 404, 412 |
| 20 to 25, with a wiped operator and a resharing at once | 408, 988 | 2,530 | 303, 488, 564 |
| 25 to 30 | 397, 525 | 2,474 | 321, 413, 421 |
| The first 180 s of a new cluster † | 428, **751** | 2,533 | 266, 440, 440 |
| A later 150 s of that cluster † | 383, 518 | 2,420 | 188, 261, 261 |

The new cluster's first second had an acknowledgment p99 of 2,030.

The resharing, which was not yet paced, took 39 s from its proposal. The wiped operator fetched 15.1 GB at about 100 MB/s and
signed with its new share after 194 s.

Resident memory was at most 5.07 GB. **It was not quite flat:** the median rose from 4.77 GB at minute 4
to 4.91 GB at minute 28. The cause was that release's holdings index, whose array for each account kept spare
capacity. [Execution and memory](figures-execution.md#memory) has the current figures.

## 33 faulty operators

Start every operator with [benchmarks/cluster-faults.json](../../benchmarks/cluster-faults.json), and
add `--seconds 275 --faults` with that file to the load. Each fault lasts 10 s, onset included, and the
next begins 5.3 s later. The two runs have that file's random set, and operators 40 to 72. Every transfer committed, without a violation.

| Fault | Submit to proof p99 in each run | Maximum lag in each run |
|---|---|---|
| `invalid_shares random_valid_encoding` | 2,539; 2,600 | 288; 454 |
| `withheld_shares all_peers` | 2,477; 2,509 | 287; 304 |
| `withheld_votes all_peers` | 2,521; 2,546 | 346; 365 |
| `silent_leader no_proposal` | 3,161; 3,961 | 913; 534 |
| `silent_leader send_to_subset` | 2,725; 2,629 | 489; 422 |
| `silent_leader censor_lanes` | 2,502; 3,032 | 383; 255 |
| `faulty_lane send_to_subset` | 2,486; 2,582 | 276; 327 |
| `lying_to_clients no_response` | 2,446; 2,477 | 206; 235 |
| `lying_to_clients acknowledge_and_drop` | 2,437; 2,479 | 209; 231 |
| `lying_to_clients altered_holder` | 2,433; 2,499 | 198; 213 |
| `equivocation` | 2,737; 2,968 | 325; 669 |
| `invalid_votes random_valid_encoding` | 2,606; 3,857 | 409; 469 |
| `silent_leader stall` | 3,628; 3,103 | 1,389; 357 |
| `silent_leader delay_proposal` | 2,604; 2,943 | 298; 510 |
| `silent_leader stale_time` | 3,323; 2,710 | 907; 434 |
| `faulty_lane invalid_signatures` | 2,819; 2,632 | 283; 320 |
| `faulty_lane flood`, measured while its senders were still banned for invalid signatures | 2,742; 2,650 | 520; 416 |

These faults were applied from outside the process:

| Fault | Submit to proof p99 | Maximum lag |
|---|---|---|
| The leader and the next 32 freeze for 15 s * | 3,265; 2,834 | 1,076; 557 |
| The leader and 32 scattered operators freeze for 15 s * | 3,168; 3,635 | 711; 1,154 |
| 33 stop at once, and then lose power | 2,549 | 369 |
| Those 33 restart | 2,584 | 531 |
| A region of 20 is cut off for 15 s | 2,518 | 294 |

![Checkpoint lag while 33 operators freeze three times, at `786a4c3`](checkpoint-lag.svg)

Two conditions can exceed 4 s:

- **Faulty leaders in a row.** Each costs 0.4 to 1.1 s, and a faulty leader has two faulty successors with a
  probability of 10%. In [the independent check](independent-check.md#repeat-after-the-last-fix) †, at
  10,000 transfers/s, three `send_to_subset` leaders gave a p99 of **5,285**.
- **The 67th voter.** While 33 do not vote, one slow machine delays everything.

[The journal](reference-cluster.md) has the designs that were tried.

## Outages

| Outage | Result |
|---|---|
| A partition in halves for 10 s | Nothing was signed. The next checkpoint came within 1.2 s of healing. |
| All 100 lose power and their unsynced writes | The next checkpoint came 27 s after the restart, and no acknowledged transfer was lost. 5,842 of the run's 10.5 million requests expired with an unknown outcome. |

In both, the backlog of requests took another 14 to 30 s. The partition began 19 s later than the fault
file said, so the driver reported its four late periods as violations.

| Restart, until the operator votes | Median, s | Range, s |
|---|---|---|
| All 100 after a kill, without load † | 21.9 | 20.1 to 33.9 |
| 33 after a power loss, under load | 26.9 | 11.1 to 44.1 |
| All 100 after a power loss, under load | 24.7 | 23.2 to 51.0 |

A typical restart loads the snapshot in 15 s and replays the log in 10 s.

## Latency against load

One load of 20 s for each rate. The machines saturate near 60,000/s, below the default
`max_requests_per_second` of 100,000.

| Offered | Committed per second | Acknowledgment p50, p99 | Submit to proof p99 | Maximum lag |
|---|---|---|---|---|
| 5,000 | 4,992 | 372; 473 | 2,369 | 358 |
| 15,000 | 14,983 | 396; 496 | 2,399 | 338 |
| 30,000 | 29,784 | 424; 564 | 2,524 | 450 |
| 45,000 | 44,825 | 455; 651 | 2,610 | 575 |
| 60,000 | 57,629 | 1,134; 1,813 | 3,228 | 963 |
| 80,000 | 57,668 | 2,665; 12,355 | 13,238 | 929 |
| 45,000 † | 44,588 | 433; 609 | 2,579 | 357 |
| 60,000 † | 52,645 | 1,141; 4,576 | 5,355 | 610 |
| 80,000 * | 56,764; 0.2% expired | 3,257; 16,131 | 17,032 | 609 |

**At saturation, writes were slower with flow control**, and checkpoints quicker. The machines differed, so
the cause is not isolated; busy lanes refuse sooner, and saturated leaders are replaced for late block signatures. The plot shows the unmarked rows.

![Latency against load](latency-load.svg)

## Peak rate

Machines of 4 cores, with `--parameter max_requests_per_second=500000` and `index_on_demand = true`.
Five drivers of 4 cores share the load, and a cell has the worst of them. Each row is one load of 10 to 15 s, 25 s above 200,000/s, or 30 s with † (its drivers started within 2 s). No run violated a promise.

| Operators | Receipts | Offered | Committed per second | Acknowledgment p50, p99 | Submit to proof p99 | Maximum lag |
|---|---|---|---|---|---|---|
| 100 | 80 million | 30,000 | 29,800 | 415, 560 | 2,444 | 258 |
| | | 100,000 | 98,800 | 458, 652 | 2,515 | 293 |
| | | 150,000 * | 148,400 | 475, 737 | 2,787 | 311 |
| | | 200,000 † | 199,300 | 484, 742 | 2,906 | 331 |
| | | 250,000 | 207,200; 0.03% expired | 2,664, 8,294 | 9,003 | 1,837 |
| | | 300,000 | 184,100; 14% expired | 5,673, 16,080 | 17,010 | 2,620 |
| 49 | 80 million | 30,000 | 29,900 | 397, 547 | 2,423 | 295 |
| | | 200,000 | 195,800 | 564, 1,011 | 3,050 | 381 |
| 16 | 80 million | 30,000 | 29,700 | 383, 540 | 2,419 | 286 |
| | | 200,000 | 191,500 | 728, 1,584 | 4,501 | 649 |
| 16 | 8 million | 30,000 | 29,800 | 396, 553 | 2,435 | 235 |
| | | 200,000 | 195,600 | 474, 665 | 2,660 | 270 |
| 16 | 1 million | 30,000 | 29,600 | 370, 443 | 2,345 | 184 |
| | | 200,000 | 197,900 | 447, 667 | 2,455 | 211 |
| 4 | 80 million | 30,000 | 29,800 | 340, 508 | 2,461 | 193 |
| | | 200,000 | 108,600; 0.1% expired | 3,096, 9,786 | 11,361 | 1,880 |

Every operator verifies and executes everything, so the operator count hardly matters until few
operators must also serve all clients. At 200,000/s, signatures and execution take 9 us for each
transfer, and the slowest machines have 13% of their CPU time left.

## Reads

20 machines of 4 cores run [`vidalia-testbed read`](figures-reads.md#load-generator) for 15 to 20 s beside
30,000 transfers/s. In the mirror rows each also runs a `vidalia mirror`, which it reads over loopback.

| Offered per second | Verified | Proof p99 | Writers: acknowledgment p99 in the worst second; maximum lag |
|---|---|---|---|
| 150,000 checkpoints from mirrors; 90,000 proofs in batches of 32 | all | 391 | 659; 378 |
| 300,000 checkpoints from mirrors; 45,000 proofs in batches of 32 | all | 299 | 583; 303 |
| 30,000 checkpoints and 20,000 proofs, as single calls to operators | all | 225 | 843; 330 |
| 150,000 and 90,000, as single calls | **78% and 46%** | timeouts | 15,699; 2,514 |
| 300,000 and 180,000, as single calls | **19% and 13%** | timeouts | 6,652; 1,350 |

In the last two rows the tunnel, the kernel and the host took over half of each operator's CPU time,
and the readers ran out of sockets. Operators limit reads for each address and limit proofs, but do not
limit checkpoint calls in total. A registry of this size needs mirrors or a cache for checkpoints.
