# Cost of protocol version 4

## Method

The method of [cost-of-the-fixes.md](cost-of-the-fixes.md): release builds of `d3630c21` (0.2.0) and `055dcfab` ran alternately, three times each,
with 0.2.0 first and without a warm-up. Each run founded a new registry and deleted its data afterwards.

    vidalia-testbed run --directory DIR --operators 100 --receipts 200000 --accounts 20000 \
        --terms-bytes 64 --rate 5000 --seconds 30 --report FILE

| Setting | Value |
|---|---|
| Operators | 100 processes, without faults |
| Receipts | 200,000, each with 64 bytes of terms |
| Load | Open-loop, 5,000 writes/s for 30 s |
| Hardware | One otherwise idle virtual machine for all operators and the driver: 32 cores of an AMD EPYC without AVX-512 IFMA, 125 GiB |
| Round-trip time | Loopback, with no added delay; not measured |

## Results

Every run committed all 150,000 writes, with no unknown outcome, failed proof, unexpected outcome or violation.
The third run of `d3630c21` replaced one honest leader; no other run did. Times are in milliseconds.
Each run has 15 checkpoints, so the p99 of the lag is its maximum.

| Commit | Run | Acknowledgment: p50, p99, maximum | Submission to proof: p50, p99, maximum | Cold job: p50, p99 | Checkpoint lag: p50, maximum |
|---|---|---|---|---|---|
| `d3630c21` | 1 | 1,246; 1,832; 2,632 | 2,150; 3,293; 3,521 | 2,173; 3,309 | 394; 520 |
| `d3630c21` | 2 | 1,244; 1,876; 2,974 | 2,175; 3,284; 3,644 | 2,165; 3,216 | 335; 605 |
| `d3630c21` | 3 | 1,242; 1,919; 2,331 | 2,174; 3,382; 3,635 | 2,139; 3,335 | 481; 820 |
| `055dcfab` | 1 | 1,065; 1,783; 2,079 | 2,033; 3,188; 3,460 | 2,018; 3,143 | 348; 549 |
| `055dcfab` | 2 | 1,225; 1,789; 2,122 | 2,096; 3,236; 3,714 | 2,020; 3,179 | 322; 524 |
| `055dcfab` | 3 | 908; 1,425; 1,739 | 1,879; 3,045; 3,283 | 1,918; 3,104 | 283; 440 |

| Commit | Operators' CPU time (s) | Sum of their peak memory (GB) | Directory after the run (GiB) | Wait for the host's CPUs (s) |
|---|---|---|---|---|
| `d3630c21` | 808.2; 808.8; 808.9 | 14.4; 14.4; 14.3 | 3.6; 3.7; 3.7 | 1.6; 0.7; 1.2 |
| `055dcfab` | 802.3; 805.6; 799.9 | 15.4; 15.9; 14.6 | 4.8; 5.3; 3.6 | 2.4; 2.6; 0.9 |

The runs show no cost in latency or CPU time. At the median of the runs, p99 is 5% lower for the acknowledgment and 3% lower for the proof, and CPU
time is 0.8% lower. That does not establish a gain: the same command gave p99 values several hundred milliseconds apart for one commit in the earlier measurements.
The machine was close to saturation, so CPU time can hide a small cost, and the figures do not predict those of separate machines.

Two figures are worse. Peak memory was higher in all three runs, by 8% at the median. The directory was 33% and 43% larger in two
runs, and about equal in the third. Neither cause was examined.

## Separate costs

These figures come from each change's own entry and were not measured again. The load above has no handover, restart or reboot.

| Change | Recorded cost |
|---|---|
| [Handover](../decisions/handover.md) | An extra message delay at each switch. In the simulator, with one-way delays of 0 to 40 ms, the median switch rose from 159 to 182 ms with 4 operators, from 162 to 202 ms with 7, and from 195 to 243 ms with 10. |
| [Signed answers](../decisions/signed-answers.md) | A status call with a nonce takes 50 to 61 µs of an operator's CPU time, against 28 to 34 µs. With 31 operators, the median `transfer` rose from 274 to 286 ms, and `prove` of an unknown receipt from 31 to 51 ms, on a loaded machine. A client downloads the committee proof for its first live proof, listing or release, and again after 60 s. Its leaf has 334 KB with 100 members. |
| [Version ages](../decisions/version-ages.md) | 5 to 6% of ledger execution: 54 of 1,173 ns for a skewed transfer, and 83 of 1,366 ns for a uniform one, in one run. The queues hold a calculated 15 MB at 30,000 changes a second. A signed call for one age takes 169 to 275 µs of CPU time. |
| [Block records](../decisions/ancestry.md) | 145 bytes a block at operators that prune, kept permanently: 46 GB a year at 10 blocks a second. |
| [Wait after a reboot](../decisions/witness.md) | A rebooted operator votes after 3 s and signs up to 2 s later, with one view change if its vote is needed. After a reboot of over two thirds, and at the upgrade, over a third of the administrators must act. Each vote and each signed block also adds one locked write of 1 KiB to tmpfs. |

Commits after `055dcfab` were not measured.
