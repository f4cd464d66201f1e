# Release 0.3.0 on one machine

Commit `fe93a0bd` and release 0.2.0 (`d3630c21`) ran alternately, three times each, on a virtual machine with 32 Zen 3 cores and 128 GiB that ran nothing else.
It has AVX2 and the SHA extensions, but no AVX-512, so no library could use IFMA. Cells list the runs in order, and misses are bold.

**The host was not idle.** The virtual CPUs waited for it for 15, 5 and 127 s in the runs of 0.3.0, and for 21, 66 and 93 s in those of 0.2.0. The third run of 0.3.0
was about 1.5 times as slow throughout, and so were the peers in it. No run was repeated or left out.

## Components

```sh
cargo run --release -p vidalia-merkle --example updates -- 80000000
options="--directory /dev/shm/ledger --receipts 80000000 --accounts 2000000 --terms-bytes 0 --blocks 200"
cargo run --release -p vidalia-ledger --example benchmark -- $options --genesis
cargo run --release -p vidalia-ledger --example benchmark -- $options
cd benchmarks/peers
cargo run --release -- tree --directory /dev/shm/peers --record-counts 80000000 --repeat-count 1
cargo run --release -- signatures --repeat-count 5
cargo run --release -- shares --repeat-count 7
```

`updates` ran alone on one core. The other programs then ran at the same time, the ledger on two cores and the others on one each. The ledger's genesis used all cores during the first rows of `shares`.
`tree` and `signatures` ran only with 0.3.0, and `tree` lasted into the clients' measurements.

| 1,000 Merkle updates a second, 80 million records | 0.3.0 | 0.2.0 | QMDB |
|---|---|---|---|
| Blocks of 3,000 | **907**, 947, **574** | 443, 451, 446 | |
| Blocks of 60,000 | 934, 1,167, 554 | 587, 579, 559 | |
| Blocks of 3,000, without the level that the holdings index displaces | 705, 692, 360 | 350, 353, 342 | |
| `tree`, blocks of 3,000 | **736**, 931, **535** | | 279, 280, 139 |
| `tree`, blocks of 60,000 | 905, 1,148, 664 | | 352, 410, 205 |

The required 911,000 is a median on Zen 5 with AVX-512. The median here is 0.5% below it, and twice that of 0.2.0 on the same machine. The roofline of 38 compressions
at [20 ns](../decisions/interleaved-hashing.md) is 1.3 million. Reopening took 8.7, 8.2 and 12.0 s with 3.9 GB resident, and for QMDB 51, 70 and 139 s with 9.2 to 9.7 GB.

| Ledger with 80 million receipts | 0.3.0 | 0.2.0 |
|---|---|---|
| Uniform transfer with the holdings index, median block, us | 2.56, 2.30, 4.90 | 3.69, 4.10, 3.88 |
| The same, mean | 3.24, 2.86, 5.77 | 4.57, 4.89, 4.66 |
| Without the index, median block | 2.55, 2.31, 3.70 | 3.42, 3.66, 3.64 |
| Skewed, without the index, median block | 1.54, 1.52, 3.13 | 2.72, 3.34, 2.81 |
| Loading, s | 5.2, 4.8, 7.6 | 9.0, 9.6, 9.3 |
| Resident with a window of 20 s, GiB | 4.18 | 4.13 |

| us for a signature, median of 5 | Batches of 64 | Batches of 1,024 |
|---|---|---|
| Vidalia, new keys | 11.9, 12.1, 23.1 | 9.3, 7.4, 13.3 |
| Vidalia, known keys | 10.5, 9.9, 16.7 | 6.8, 5.8, 11.4 |
| commonware | 36.6, 40.3, 59.1 | 26.7, 24.8, 40.2 |
| ed25519-zebra | 23.7, 25.9, 37.2 | 18.2, 17.9, 28.0 |
| ed25519-dalek | 24.3, 27.3, 38.8 | 18.7, 19.2, 28.4 |
| solana-ed25519 | 23.0, 24.1, 38.7 | 17.8, 19.8, 28.5 |
| aws-lc-rs, singly | 44.4, 41.7, 60.7 | 42.1, 44.1, 58.0 |

Vidalia was the fastest in each run at every batch size from 16 to 4,096. The [roofline](figures-peers.md#request-signatures) is 5.0 us, and the aim 12 us.

| ms to combine, median of 7 | 0.3.0 | 0.2.0 | commonware, in the runs of 0.3.0 |
|---|---|---|---|
| Checkpoint, 33 invalid shares, the worst of 7 orders | 40.1, 38.7, **54.3** | 40.7, **51.9**, **43.4** | 209, 204, 266 |
| The best of those orders | 36.4, 35.3, 47.6 | 35.0, 36.8, 35.1 | 92, 89, 130 |
| Block, the worst order | 77, 75, 120 | 78, 107, 77 | |
| Checkpoint, senders known | 5.0, 5.3, 6.5 | 5.1, 7.0, 5.0 | 7.5, 7.7, 9.5 |
| Checkpoint, 1 invalid share | 43.4, 43.6, 39.1 | 26.2, 43.2, 37.7 | 60, 60, 54 |
| Checkpoint, no invalid share | 4.1, 4.9, 5.1 | 4.9, 4.4, 4.9 | 10.2, 10.3, 10.5 |

## Clients

    scripts/measure-clients --binary target/release/vidalia --runs 1 --programs javascript python transfer-file
    scripts/measure-portfolios --binary target/release/vidalia --runs 1

The setups are those of [one client process](figures-clients.md) and [portfolio proofs](figures-portfolios.md), with each release's own packages. The import is `vidalia import`
of 100,000 rows into the existing site of a new devnet with 4 operators and 1 million receipts. The load average was 2 to 6.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| JavaScript, transfers/s; 5,000 are required | 6,149; 8,545; **4,476** | 8,466; **4,301**; 7,480 |
| The same with 2 of 7 operators frozen | 8,258; 8,796; 4,996 | 5,868; 8,162; 3,591 |
| Python | **4,930**; 6,193; **3,985** | 5,918; **4,151**; 5,988 |
| The same, frozen | 5,421; 6,162; 3,909 | 4,828; 5,676; 3,349 |
| `transfer-file` | 14,009; 16,217; 11,008 | 11,491; 11,431; 13,156 |
| The same, frozen | 13,535; 14,418; 9,852 | 10,259; 12,811; 8,036 |
| Portfolio of 5,000, `holdings --output`, s | 0.44, 0.44, 0.53 | 0.54, 0.59, 0.75 |
| JavaScript | 1.13, 1.11, 1.62 | 1.35, 1.33, 2.35 |
| Python | 1.13, 1.27, 1.70 | 1.09, 1.07, 2.06 |
| `verify`, offline | 0.12, 0.11, 0.22 | 0.20, 0.21, 0.27 |
| Import of 100,000 rows, s | 7.1, 7.6, 10.5 | 8.4, 8.7, 11.8 |

The packages are bound by the client's CPU time, which varied with the host by more than any difference between the releases.

## Empty disk

Commit `34117b76` on another machine of that kind, whose disk wrote 803 MB/s. One cluster of four operators had 80 million receipts and 30,000 transfers a second, and its last operator
was wiped three times. The sources' files were in memory, and the rebuilt operator wrote 40.3 GB to the disk. No operator was limited to 2 cores.

    vidalia-testbed measure recovery wipe@5000 wipe@5000 wipe@5000 --disk-directory DIR --directory /dev/shm/DIR \
      --receipts 80000000 --accounts 2000000 --incompressible-terms --terms-bytes 444 --rate 30000 --seconds 275 \
      --exclusive-disk --prune-history --report report.json

| Link, MB/s | Until it has all terms and signs, s | Fetched, GB | Times fetched bytes / rate | Times 40.2 GB / rate | CPU, s | Peak memory, GB |
|---|---|---|---|---|---|---|
| 602 | 75.6 | 38.1 | 1.19 | 1.13 | 201 | 5.3 |
| 614 | 73.7 | 38.1 | 1.19 | 1.13 | 194 | 5.5 |
| 615 | 76.5 | 38.3 | 1.23 | 1.17 | 190 | 5.6 |

All three meet the required 1.3. [Release 0.1.0](figures-recovery.md#empty-disk) had 1.04 by the second ratio, on Zen 5, and up to 1.42 without a link limit, which was not run again.
The link also carries the live blocks. All 8.25 million transfers committed without a violation, with an acknowledgment p99 of 242 ms and a lag of at most 207 ms.

Release 0.2.0 ran afterwards with `--seconds 255`, not alternately, on a third such machine, whose disk wrote 887 MB/s. Every transfer committed, with an acknowledgment p99 of 535 ms.

| Link, MB/s | Until it signs, s | Fetched, GB | Times fetched bytes / rate | CPU, s | Peak memory, GB |
|---|---|---|---|---|---|
| 603 | 77.8 | 40.2 | 1.17 | 193 | 4.9 |
| 607 | 82.7 | 40.2 | 1.25 | 210 | 5.0 |
| 607 | 86.9 | 40.3 | **1.31** | 197 | 5.0 |
