# Cost of the fixes after 0.3.0

**A transfer through the gateway took 32% more of the gateway's CPU time, and 41% more of the operators'; with [shared version reads](#shared-version-reads), 5 to 11% more.** An account proof in a small
tree takes 0.5 µs longer. The main job and the command line show no cost.

## Method

Release builds of `ef1f0b38` (before) and `fde2175f` (after) ran alternately, without a warm-up, on an idle virtual machine with 32 cores
(AMD EPYC without AVX-512 IFMA, 128 GiB, loopback). Each run founded new registries and deleted them. Cells list the runs in order.
A difference counts, and is **bold**, if the median after is worse than every run before. No run or call failed. Later commits were not measured.

## Main job

    vidalia-testbed run --directory DIR --operators 100 --receipts 1000000 --accounts 100000 \
        --terms-bytes 64 --rate 10000 --seconds 30 --report FILE

Every run exited with 0 and committed all 300,000 transfers, with no violation, unknown outcome or failed proof. Latencies are in ms from submission.

| Commit | Committed per second | Acknowledgment p50, p99 | Block proof p50, p99 | Checkpoint proof p50, p99 | Maximum lag | Operators' CPU (s) | Their peak memory (GB) | Replaced honest leaders | Wait for the host's CPUs (s) |
|---|---|---|---|---|---|---|---|---|---|
| Before | 9,191 | 2,513; 5,720 | 2,826; 6,221 | 3,362; 6,481 | 1,116 | 756 | 33.4 | 0 | 170 |
| Before | 9,186 | 2,548; 5,535 | 2,761; 5,770 | 3,484; 6,314 | 1,268 | 729 | 34.4 | 2 | 298 |
| Before | 9,630 | 1,051; 5,179 | 1,102; 5,485 | 2,304; 5,721 | 1,563 | 742 | 33.4 | 1 | 201 |
| After | 9,327 | 2,196; 4,803 | 2,370; 4,966 | 3,154; 5,895 | 1,073 | 733 | 34.3 | 1 | 298 |
| After | 9,896 | 1,174; 2,053 | 1,223; 2,176 | 2,184; 3,503 | 927 | 734 | 32.9 | 0 | 184 |
| After | 8,818 | 2,936; 6,738 | 3,221; 7,123 | 3,941; 7,940 | 1,427 | 725 | 34.6 | 2 | 320 |

The machine was saturated and its host busy, and five runs missed the proof's target of 4 s. The best and the worst run are both after the fixes,
so the lower medians of p99 and lag establish no gain, and a small cost would be hidden. The wait covers the next two sections too.

## Command line and gateway

Each run continued with `vidalia devnet --receipts 100000`, which has four operators. Times are in ms. The gateway's rows are from `measure_gateway`.

| Measurement | Before | After |
|---|---|---|
| `transfer`, median of 20 | 120; 134; 125.5 | 131; 110.5; 130 |
| `pledge`, median of 20 | 128; 120.5; 125 | 127.5; 124; 129 |
| `collateral --block`, median of 20 | 106.5; 122; 105.5 | 121; 119.5; 118 |
| `prove --block`, median of 20 | 113; 125.5; 119.5 | 128.5; 125.5; 123.5 |
| `prove`, median of 10 starts spread evenly over a period | 1,632; 1,631; 1,627.5 | 1,631; 1,628.5; 1,629 |
| `import --dry-run`, 20,000 rows for 999 holders | 2,009; 2,012; 2,009 | 2,025; 2,007; 2,009 |
| `import` of that file | 3,981; 3,978; 3,989 | 3,976; 3,973; 3,987 |
| 200 proved transfers at 40/s, Rust client: mean | 123.4; 124.5; 124.8 | **130.2; 128.8; 122.5** |
| Their p99 | 175; 179; 180 | **181; 182; 174** |
| The same through the gateway: mean | 126.5; 129.7; 126.9 | 129.6; 131.3; 123.9 |
| Their p99 | 178; 176; 180 | **183; 185; 174** |
| 10,000 transfers at 2,000/s through the gateway: mean | 136.7; 133.6; 140.2 | **144.4; 147.2; 136.8** |
| Their p99 | 193; 194; 277 | **286; 342; 195** |

In each bold row, the third run is within or below the range before. `prove` and `import` wait for checkpoints, which hides work that ends within the period.
Loopback also hides the round trip of an added read.

A second series, on another such machine with a quiet host, sent 20,000 transfers at 2,000/s through the gateway:

| Measurement | Before | After |
|---|---|---|
| Mean (ms) | 138.0; 138.1; 138.2; 138.8; 143.0 | 141.0; 141.6; 139.4; 143.4; 143.1 |
| p99 (ms) | 208; 246; 274; 258; 323 | 270; 260; 309; 258; 298 |
| Gateway's CPU (s) | 8.13; 8.06; 8.70; 9.47; 9.40 | **11.47; 11.25; 11.01; 12.42; 12.59** |
| Four operators' CPU (s) | 9.73; 9.31; 10.02; 10.90; 10.50 | **14.08; 13.71; 13.42; 15.09; 15.64** |

Each transfer costs the gateway 0.14 ms more, and the operators together 0.20 ms. The likely cause, which was not profiled, is `fetch_start_versions`:
each preparation without a `version` makes its own call of `/v1/receipts/ages`, and concurrent ones share none. The gateway's maximum rate was not measured.

## Shared version reads

Concurrent preparations now share one call of `/v1/receipts/ages` in 3 ms, as of the earliest start among them, and it runs beside the proof instead of after it.
A version that this call does not confirm still goes to the members. `ef1f0b38` and `a8355cd1` ran alternately on a third such machine, with 20,000 transfers at 2,000/s and no failure:

| Measurement | `ef1f0b38` | `a8355cd1` |
|---|---|---|
| Gateway's CPU (s) | 11.16; 10.51; 11.20; 7.61; 7.76 | 11.85; 11.67; 8.16; 8.12; 8.50 |
| Four operators' CPU (s) | 12.55; 11.74; 12.42; 8.84; 9.29 | 13.13; 12.80; 9.25; 9.53; 9.78 |
| Mean (ms) | 143.8; 141.7; 144.2; 137.3; 137.6 | 145.9; 141.4; 139.1; 137.7; 138.0 |
| p99 (ms) | 289; 229; 251; 289; 220 | 302; 211; 307; 323; 284 |

The machine became a quarter faster within the third pair, so the medians would show a false gain. In the other four pairs, the gateway takes 6 to 11% more, and the operators 5 to 9%.
That is about what the remaining call in six should cost. The commit between them was not run again on this machine.

## Ledger

    cargo run --release -p vidalia-ledger --example benchmark -- --directory DIR --receipts 200000 --blocks 30   # first with --genesis

| First series, 25,000 accounts | Before | After |
|---|---|---|
| Skewed transfer, mean (ns) | 682; 1,052; 680 | 654; 1,019; 717 |
| Uniform transfer (ns) | 875; 1,307; 880 | 840; 1,358; 962 |
| The same with the holdings index (ns) | 1,002; 1,112; 1,037 | 986; 1,576; 1,095 |
| Receipt proof (µs) | 73.6; 78.3; 75.1 | 67.2; 73.5; 90.8 |
| Account proof (µs) | 1.42; 1.48; 1.36 | **1.80; 1.91; 2.94** |
| Acknowledgment (µs) | 1.06; 1.14; 1.07 | 1.05; 1.08; 1.49 |
| 20 holdings (ns) | 608; 699; 664 | **637; 1,000; 722** |
| First snapshot (ms) | 10.8; 13.3; 9.7 | 11.1; 13.2; 11.7 |
| Second snapshot (ms) | 41.3; 42.7; 42.4 | **40.6; 57.9; 44.8** |
| Third snapshot (ms) | 33.9; 33.8; 31.4 | 30.7; 32.4; 41.0 |

| Second series | Accounts | Before | After |
|---|---|---|---|
| Skewed transfer (ns) | 25,000 | 652; 659; 701; 674; 691 | **701; 667; 866; 748; 735** |
| | 100,000 | 668; 729; 693; 734; 928 | 718; 723; 698; 680; 712 |
| Uniform transfer (ns) | 25,000 | 834; 842; 964; 866; 932 | 936; 888; 1,044; 915; 975 |
| | 100,000 | 876; 975; 920; 910; 959 | 968; 1,176; 882; 925; 995 |
| With the holdings index (ns) | 25,000 | 970; 996; 1,128; 1,032; 1,129 | 1,142; 1,098; 1,063; 1,035; 1,143 |
| | 100,000 | 1,144; 1,281; 1,136; 1,257; 1,397 | 1,189; 1,165; 1,126; 1,192; 1,504 |
| Account proof (µs) | 25,000 | 1.39; 1.38; 1.38; 1.42; 1.48 | **1.90; 1.90; 1.89; 2.49; 1.98** |
| | 100,000 | 2.11; 2.11; 2.02; 2.08; 2.09 | 2.01; 2.10; 1.94; 1.98; 2.73 |

The account proof is slower only with 25,000 accounts, as expected of [pages of 128 records](../bugs/storage/proof-of-a-small-tree.md) in trees below 32,768.
Execution is up to 9% slower at the median, but beyond the range in only one of nine rows, so no cost is established.
