# Recovery and resharing performance

[Recovery](../../docs/recovery.md) and [Founding and changing a consortium](../../docs/consortium.md) describe the behavior. All operators and the load generator are processes on one virtual machine with 32 Zen 5 cores and 125 GB of memory, over loopback. Other work ran on it throughout, at a lower CPU priority and on the same disk, so the tables give the load average at the start. Each row is one run. Lag is the largest checkpoint lag of the run; a period is late at 3 s.

## One operator at full size

Four operators, 80 million receipts, 2 million accounts and 30,000 transfers/s. The sources share one hard-linked copy of the genesis state in memory-backed storage, and the recovering operator writes to the disk.

    vidalia-testbed measure recovery SCENARIO... --disk-directory DIR --directory /dev/shm/DIR \
      --receipts 80000000 --accounts 2000000 --incompressible-terms --rate 30000 --report report.json OPTIONS

### Intact and old disks

`old-disk restart --terms-bytes 16 --prune-history --seconds 830 --sync-bytes-per-second 100000000` (74 bytes of state a receipt):

| Disk | Load average | Until signing | Fetched | Peak memory |
|---|---|---|---|---|
| Intact, 118 s of load to replay | 151 | 18.0 s (required 30 s, aim 12 s) | the missed blocks | 4.8 GB |
| Ten minutes old | 157 | 34.2 s | a 2.66 GB snapshot, no terms | 5.1 GB |

The other operators peaked at 5.2 GB, and each pruned log held 0.64 GB at the end. Over the 415 periods, checkpoint lag was 43 ms at p50, 286 ms at p99 and at most 1,140 ms.

### Empty disk

`wipe-kill wipe wipe wipe@10000 wipe@5000 --terms-bytes 444 --exclusive-disk --prune-history --seconds 300 --faults FILE`, with 444 bytes of incompressible terms: each rebuild receives, verifies and writes 40.2 GB. The disk cannot also hold the sources' snapshots, so these and their logs are in memory. `FILE` gives operator 0 the fault `corrupt_or_stalled_state_chunks` for the first 68 s. The command measures the disk by writing 40 GB, and a shaped link with one TCP connection. The load average was 26 to 64.

| Limit, as measured | Fault | Until signing | Times bytes / rate | Peak memory |
|---|---|---|---|---|
| Link, 622 MB/s | | 67.4 s | 1.04 | 5.0 GB |
| Link, 1,225 MB/s | | 41.2 s | 1.25 | 5.5 GB |
| Disk, 1,800 MB/s | | 31.7 s | **1.42** | 5.5 GB |
| Disk | One of three peers lies | 26.1 s | 1.17 | 5.5 GB |
| Disk | The same, and a kill after 18.0 GB | 14.1 s, then 33.6 s; 22.6 GB fetched after the kill | | 5.1 GB |

Lag was 173 ms, and every transfer committed. The target is 1.3 times the bytes divided by the rate, and the aim is 1.05. **From about 1.2 GB/s on, the target is not always met.** The rebuild then waits for this virtual disk, whose rate varies between 0.5 and 2.8 GB/s. Another run of the same code took 43.2 s (1.32) on the faster link, and 31.0, 36.3 and 39.8 s without a link limit.

## Wiping a third of 100 operators

`vidalia-testbed run` with 2.5 million receipts, 16 bytes of terms and 2,000 transfers/s wiped 33 operators at 3 s and killed 33 others at 45 s (load average 142). Each wiped operator fetched 183 MB and signed again after 6.6 to 8.8 s. Lag was 819 ms, and all 116,000 transfers committed without a violation. The [simulator](../../docs/simulator.md) runs this sequence with 7 operators and also checks every vote and share that is sent for a conflict.

## Replacing operators

`vidalia-testbed run --terms-bytes 64` with `replace` faults. Every transfer committed, and the driver, which holds only the original key, found no violation.

| Change | Receipts | Transfers/s | Duration | Lag |
|---|---|---|---|---|
| 33 of 100 in one step, adjacent, which also send invalid dealings | 1 million | 10,000 | 111 s (required 180 s) | 758 ms |
| 33 of 100 in one step, random, which also send invalid dealings | 1 million | 10,000 | 103 s (required 180 s) | 761 ms |
| All 10 founders in four steps, with a switch deadline of 3 s | 50,000 | 2,000 | 1.7 to 5.8 s a step | 62 ms |

The last row and the next section predate the pacing of resharings, which lengthens them.

In the last run one operator slept through three steps. It signed 1.2 s after its start, without a change of configuration, and was needed for the quorum after three others were killed.

## Faulty dealers and kills

    vidalia-testbed measure resharing SCENARIO --directory DIR --operators N --rate 1000 --seconds 180 \
      --receipts 50000 --terms-bytes 64 --parameter switch_deadline_ms=3000 --report report.json

There are 50,000 receipts with 64 bytes of terms, `f` faulty dealers, and a switch deadline of 3 s. Each run ends with the `f` dealers killed, so that every other share is needed. Every transfer committed, without a violation.

| Scenario | Operators | Load average | Key generation | Resharing | Lag |
|---|---|---|---|---|---|
| `absent` | 100 | 50 | 27.1 s | 29.9 s | 514 ms |
| `invalid` | 100 | 237 | 38.7 s | 53.6 s | 558 ms |
| `targeted` | 100 | 183 | 28.0 s | 37.3 s; the target signs 3.8 s after its start | 597 ms |

`kills --operators 10 --rate 2000 --seconds 130` killed all running operators during key generation, and then all, and two, in each of the five phases of a resharing. They signed again 0.7 to 1.3 s after each kill in a resharing, under the same key, and all 260,000 transfers committed.
