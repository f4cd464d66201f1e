# Checks of protocol version 4

All ran on one machine of 32 cores.

## The failing seeds of 0.2.0

All 21 had pages of 3 blocks, and the check of a final block requested 4 descendants, so the page lacked the first. With 3, all passed on 0.2.0.
Production pages have 200 blocks. The handover has deleted that check.

## Sweeps

| Commit | First seed | Passed | Failures |
|---|---|---|---|
| `055dcfab` | 20000000 | 49,992 of 50,000 | five of corrupt terms (four were rerun after the fix), a backoff after a one-way partition, a starved lane, and a schedule without a step of the runbook |
| `fc673563` | 30000000 | 49,999 of 50,000 | a halt of a pruning registry after a switch; fixed |
| `492b119a` | 40000000 | 19,999 of 20,000 | a schedule beyond the fault limit |
| `417dbe8c` | 50000000 | 49,999 of 50,000 | seed 50015352: a write without an acknowledgment after 5 s. It is open and not analyzed, and passes on 0.2.0. |

No sweep broke a promise of safety. `scripts/check-mutations` caught 82 of 82 at `193f5693`.

## CI

`.ci/run` took 448 s from a fresh clone at `417dbe8c`, where 0.2.0 took 2,192 s. Cargo's downloads and nextest were present. An earlier run beside other
builds took 1,219 s, and failed five tests and two seeds for causes that were then fixed. Ten runs in a row and a whole run on 2 cores are still to do.

## 100 operators

`vidalia-testbed run` at `492b119a`, on loopback, with 1 million receipts, 64 bytes of terms and 5,000 writes a second for 30 s. Both runs committed
all 150,000 writes, with no violation and no replaced leader.

| Run | Acknowledgment p99 | Submit to proof p99 | Checkpoint lag, maximum | `transfer`, `prove` and `verify` beside the load |
|---|---|---|---|---|
| 1 | 647 ms | 2,422 ms | 298 ms | started after the cluster had stopped, by a mistake of the script |
| 2 | 426 ms | 2,325 ms | 257 ms | passed; 0.27 s and 2.3 s |
