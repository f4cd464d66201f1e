# Lost batches on the voting path

## Problem

On 100 machines, 1% loss and 10 ms of jitter raised the median acknowledgment from 0.49 to 0.94 s without any fault. The
time from a batch to its proposal rose from 82 to 361 ms. A block needs thousands of batch deliveries, so some always waited
for TCP. A voter fetched only from the leader, after 50 ms and over a long path; the round was then slow, and the leader
waited for the slowest report of every later batch.

## Options

The simulator's `degraded` case: 50 operators, 16 of them frozen from the start, an honest central leader, 30,000 transfers a second,
seed 0, from the third second on. The two transport cures are upper bounds from a changed link model, and were not built.

| Cure | Acknowledgment p50; p99, ms | Mbit/s sent | Packets for a batch of 4.2 KB, by calculation |
|---|---|---|---|
| No loss | 436; 629 | 37 | 3 and 1 or 2 acknowledgments |
| None: mostly orders what a quorum reports | 652; 891 | 38 | the same |
| TCP never waits for a timeout, at no cost | 643; 865 | 37 | one more, to trigger the recovery |
| Two parity packets, and no residual loss | 494; 939 | 44 | 5 datagrams |
| Near peers, and always from reports (seeds 1 to 3) | 635 to 652; 813 to 822 | 40 | about 6% more |
| **Near peers, and mostly without reports** | 574; 780 | 40 | about 6% more |

Removing timeouts gains nearly nothing, which was the wrong guess: a fast retransmission still takes a long round trip, and among thousands of
deliveries some retransmission is lost too. Parity has the best median, but needs a second authenticated transport with its own congestion
control, open UDP ports, and 16% more bytes, also on the links of hot lanes that are already full. Its p99 here is one run with one long round.

Near peers need no transport change and cost nothing without loss: `healthy` had 367; 452 ms before and 366; 453 after.

## Parts

`degraded-hot`, 50 operators, two seeds, with a leader that never waits for reports.

| Variant | p50; p99 of each seed, ms |
|---|---|
| As built | 611; 793, 978 |
| One neighbor at a time; three | 626; 810, 875 and 613; 861, 915 |
| Only proposals trigger a fetch, and no reports | 633; 1,017, 858 |
| A neighbor answers once it has verified the batch | no difference, so it was removed |

Abbreviating every proposal to one packet was planned and dropped: without any loss of control messages, the result was the same.

## Real sockets

19 processes in one network namespace, 6 paused, 6,000 transfers a second for 20 s, an MTU of 1,500 without segmentation offload, and nftables
dropping 1% of all packets. Loopback has no delay, so this shows the timeouts alone. The runs alternated, at load averages of 40 to 55 on 32 cores.

| | Acknowledgment p50, ms | p99, ms | Thousands of packets |
|---|---|---|---|
| Without neighbors | 312; 279; 275 | 546; 509; 493 | 743; 755; 736 |
| With neighbors | 248; 235; 268 | 464; 459; 502 | 735; 729; 737 |

## Left

A repair still adds about 35 ms to each of the two rounds. Parity would remove that.
