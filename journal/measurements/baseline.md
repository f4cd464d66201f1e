# The baseline

The tag `baseline` is `20a58324ea869b500b540aba8467b1a2a4dcd941`, the first commit that takes a transfer
through its acknowledgment and a threshold-signed checkpoint to a verified proof. Its figures when it was
tagged, with 4 local operators, 1 million receipts and 30,000 transfers/s on a busy machine: acknowledgment
248 ms at p50 and 335 ms at p99, submit-to-proof p99 2,252 ms, checkpoint lag at most 59 ms.

## Against `40a45ce`

An otherwise idle virtual machine with 32 AMD EPYC cores of family 25, **without AVX-512 IFMA**; loopback;
1 million receipts with 64 bytes of terms; 100,000 accounts. The two versions alternated, three times each,
each with its own driver. A cluster was founded by `vidalia devnet` and then took the loads of its rows one
after the other from `vidalia-testbed load`, so a load can inherit the backlog of the previous one. Each
cell has the three runs; times are in ms.

| 4 operators, 30,000/s for 15 s | `baseline` | `40a45ce` |
|---|---|---|
| Acknowledgment p50 | 260, 231, 249 | 250, 236, 243 |
| Acknowledgment p99 | 405, 378, 395 | 400, 385, 396 |
| Submit-to-proof p99 | 2,270, 2,227, 2,255 | 2,217, 2,202, 2,214 |
| Maximum lag | 55, 55, 38 | 39, 37, 83 |
| CPU seconds of the machine, driver included | 84, 78, 73 | 75, 72, 70 |

| 100 operators | Figure | `baseline` | `40a45ce` |
|---|---|---|---|
| Founding and key generation | Seconds | 35, 29, 25 | 31, 24, 28 |
| 10,000/s for 15 s | Committed per second | 454, 796, 544 | 6,622, 7,979, 8,119 |
| | Unknown outcomes of 150,000 | 128,575, 127,558, 121,165 | 0, 0, 0 |
| | Submit-to-proof p99 | 41,552, 27,024, 29,134 | 13,746, 8,251, 7,470 |
| | Maximum lag | 11,446, 19,551, 18,911 | 1,532, 987, 1,387 |
| 20,000/s for 15 s | Committed per second | 340, 413, 290 | 4,379, 5,582, 5,014 |
| | Maximum lag | the timeout of 20,000 | 2,293, **4,090**, 2,309 |
| 30,000/s for 30 s | Committed per second | 13, 400, 71 | 2,903, 4,732, 4,603 |
| | Maximum lag | 20,000 or more | **4,388**, 1,655, 2,998 |

No run violated promises 1 to 4.

- With spare CPU the versions are nearly equal: the rounds and the period set the latency.
- All three rates overload this machine with 100 operators. At 16 to 20 µs for a
  [signature without IFMA](../decisions/request-signatures.md), 10,000/s need 16 to 20 cores for verification alone. The
  rates had been chosen for a CPU with IFMA, so the table compares behavior under overload and not capacity.
- The baseline collapses and breaks promise 5 in all nine loads. The later version commits at least ten
  times as much in each pair, and exceeds the lag limit of 3 s in two of nine. Its throughput still falls as
  the offered load rises.
- The ordering rate of a local cluster is derived from the core count alone. Here it is 44,800/s, over five
  times what the machine sustains, so it protects nothing.
