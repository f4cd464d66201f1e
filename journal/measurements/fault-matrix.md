# The fault matrix on one machine

## Problem

The simulator checks the promises under every fault, but not what a fault costs real processes in CPU time.
`vidalia-testbed measure faults` runs each fault with 33 of 100 operators at 10,000 transfers/s.
[The results](figures-one-machine.md#faults) give the setup and the latest run of each case.
Figures here are the submit-to-proof p99 unless stated.

## Earlier results

| Version | Result |
|---|---|
| Before `1048d55` | Pause, kill, partition, skew, lies and equivocation met the limits, with 2.3 to 3.3 s. A flood took 17 s, and `stale_time` 4.6 s. |
| `9d69685`, random set, beside another cluster | 13 of 18 process and signature cases met the limits. A partition took 5.8 s, a skew of -5 s took 4.4 s, and three modes of `invalid_votes` 8.2 to 11.8 s. |
| `40a45ce`, random set | All 18 met them, `invalid_votes` with 2.4 to 2.8 s. A flood took 28.8 s, with a lag of 8.5 s. |
| `e32db36`, which has the congestion rule of `9e35d00` | A flood took 9.5 s with the adjacent set, and 22.2 s, with a lag of 6.4 s, with the random set. |

The slow partition had inherited the backlog of the previous case, in which 33 operators restart at once.
Whether `cd9c346` or a quieter machine cured `invalid_votes` was not separated.

## The matrix before share proofs

The groups `processes`, `signatures`, `lies` and `disks` ran on `7e73b76`, and the others on `232fc81`, all with
[warm memory](one-machine.md#cold-memory). One case was repeated: no faulty operator led when the adjacent set
was killed (2,552 ms, lag 199), so it did not test what it should. The cost of the first period with invalid
shares is the one miss; see [signature-schemes.md](../decisions/signature-schemes.md#on-a-saturated-machine).

Under overload, a probe at high priority got a status in 1 ms at the median and 41 ms at p99. The script's
first probe of refusals reported 3 and 189 ms, but it dropped a whole sample when one call failed, and kept
only about a quarter of the expected samples. A failed call now counts as 5 s.

## Overload that lasts

The first overload runs were too easy. After an unknown outcome the driver sends nothing more for that receipt, so
the offered load decayed; in a run of 420 s on 4 operators, 84% of the writes were never sent. `--renew-expired`
keeps every receipt's next write outstanding. One run each, with 100 operators:

| Run | Maximum lag, ms | Memory in the last two parts, MB |
|---|---|---|
| 300 s, pruned, a snapshot every 30 s; beside builds at idle priority | **11,279** | 445, 460 |
| The same with a random start of each snapshot, and no builds | **5,729** | 439, **464** |
| 150 s with the defaults | 1,622 until **the disk was full** at 140 s | 506 to 511 from 75 to 135 s |
| 120 s with the defaults, at `66df0c3` | 2,794 | 524, 511 |
| 360 s at 12,000/s, pruned, a snapshot every 60 s, at `8d4aeb2` | 1,041 | 319, 329 |

In the first two, every late period coincided with 43 to 69% iowait. All operators share one disk, which is mounted
with `discard`, and wrote and removed 10 GB of snapshots every 30 s. Whether the writes or the removals stalled it was
not isolated, and neither was the gain of the random start. The second run also counted 56,271 unexpected outcomes,
because the driver expected a version conflict from a repeated transfer, which the ledger rejects as `not_holder`.

A reviewing model found the two published runs stricter than the earlier test, and less strict than the first two
here. A saturated machine with the defaults is shown for only 120 s, because 360 s need about 120 GB of disk.

## Steering beyond the fault model

At `dcef69a`, `silent_leader send_to_subset` with the random set took **4,205 ms**; the other 17 cases of its group took
at most 3,240. Faulty operators were still penalized for the invalid signatures of an earlier case, so three failed as
leaders before the onset. The steering then made three honest successors abstain, which no fault model allows, and
three more faulty leaders followed. A reviewing model confirmed this, and rejected the first repair, which moved
the earlier case to the end. That case is now measured for 29 s, and a new one combines it with a silent leader.

The run cannot show that four faulty leaders in a row would have stayed within 4 s. An earlier one took 4,304 ms with four.

## Earlier misses

[lanes.md](../decisions/lanes.md#flow-control-instead-of-rate-meters), [takeover.md](../decisions/takeover.md#leaders-that-commit-and-order-nothing)
and [resharing-under-load.md](resharing-under-load.md#pacing) have the fixes.

- **Flood.** Equal shares of the local ordering rate let 33 lanes add 14,800 requests/s to the honest
  10,000/s. That alone is the capacity of the machine, and the onset adds more. Honest leaders then time
  out. On `3cfe666`, which also bounds the unsent bytes of lane sockets, four runs took 19.6, 18.6, 9.5 and
  16.6 s, with lags of 2.5, 4.1, 1.3 and 2.6 s; the first two ran beside a simulation. With half the ordering
  rate, two runs had lags of 1.2 and 1.1 s but took 22 s, and 1 to 2% of the writes expired. So a lower rate
  protects the checkpoints and not the writers, and it would cap the throughput runs. It was not adopted.
  [Separate machines](reference-cluster.md) meet the limits.
- **Replacement of 33 operators**, adjacent set: 23.7 s, 10,291 unknown outcomes, 32 leaders, and lags of 4.5
  and 3.1 s, which break promise 5. The random set had taken 3.2 s on the earlier version. 133 processes and a
  resharing probably saturate the machine, but a regression between the two versions is not excluded.
- **`stall`**: 5.1 and 5.4 s, with a lag below 0.9 s. Three faulty leaders came up in each run. In the
  adjacent run commits also stopped for a second under an honest successor, which was then replaced. The
  cause of that was not found.
- **`stale_time`**: 4.1 s with the adjacent set, and 3.4 s with the random one. The leader was replaced
  1.3 s after the onset.

## Runs that were repeated

- **`ordering`, random set.** The flood comes first and left 36,930 unknown outcomes. A write that depends
  on one is never sent and counts as a timeout, so all nine later cases showed 20 to 37 s. The backlog
  itself took 45 s to drain. The flood is now measured by itself.
- **`processes`, adjacent set.** From second 24 no write committed, while checkpoints stayed on time. The
  operators that the driver started at 27.3 s of its monotonic clock logged their start at 50.5 s of the
  wall clock. The wall clock had jumped by 23 s, and the driver signs requests beforehand with a lifetime
  of 20 s.
- **`ordering`, adjacent set.** Loading the state took 19 s in place of 2 to 4, and the first period had a
  lag of 5.2 s before any fault. The cluster did not recover under the load: lag reached 16.4 s, which
  breaks promise 5, and 73% of the outcomes were unknown. The driver itself sent up to 84 s late. A stall
  of the virtual machine is the likely cause, but that is not proved.

Each group resumes a copy of one cluster, so its first fault overlaps the signing of the missed periods.

## The cost of invalid shares

The signer runs on the main thread, and has no metric of CPU time. The script therefore reads that thread's
CPU time from the kernel for each period, and subtracts the operator's median before the fault.

The first run showed 87 ms for the median operator in the first period, and -2 to 16 ms later. Its maximum
was 201 ms and then 413 to 629 ms in every period. The leader had changed at the onset, which moves the
leader's work to another operator, so leaders are now left out. All 100 operators search for the invalid
shares at the same moment on 32 cores, which probably made the old leader look silent.

That explanation was incomplete. The second run had 108 ms for the median operator and 186 ms at most in the
first period, and then maxima of 26, 17 and 9 ms. From the fifth period the maximum was 394 to 591 ms again,
without a change of leader. The likely cause is the delegate that combines block signatures, which the logs
do not name. The script's verdict counts that operator, so it is stricter than the target.
