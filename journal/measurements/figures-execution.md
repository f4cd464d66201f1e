# Execution and memory

All figures are for 80 million receipts and 2 million accounts, on virtual machines with AMD EPYC
processors. The measurements were recorded with commits `cead0b1` (processors), `53be9eb` (the share of portfolio
counts) and `c7ba746`.

## Processors

Every operator verifies every signature, so the instruction set decides its capacity. Ranges of at
least three runs on one core:

| | AVX-512 with IFMA, shared machine | AVX2 and SHA-NI, idle machine |
|---|---|---|
| Signature in a batch of 1,024 | 4.3 to 5.4 us | [6.2 to 7.7 us](figures-peers.md#request-signatures) |
| Merkle updates a second, blocks of 3,000 | 498,000 to 978,000 | 391,000 to 448,000 |

    cargo run --release -p vidalia-crypto --example signature_benchmark
    cargo run --release -p vidalia-merkle --example updates -- 80000000

`vidalia doctor` times signatures and hashing, and estimates the transfers a second that the machine
carries among 100 operators. It warns if that is below `max_requests_per_second`, which bounds the
load that clients and faulty operators can cause.

## Execution

Time of a uniform transfer on one thread, with the holdings index and without its signature:

| Processor | Blocks of 7,000 (70,000/s) | Blocks of 20,000 (200,000/s) |
|---|---|---|
| AVX-512, shared machine, one run each | 2.9 us | 2.5 us |
| AVX2 and SHA-NI, three runs | 4.1 to 5.4 us, of which portfolio counts 0.4 to 0.6 | |

    cargo run --release -p vidalia-ledger --example benchmark -- --directory DIR \
      --receipts 80000000 --accounts 2000000 --terms-bytes 0 --block-size 7000

Run it with `--genesis` first. Portfolio counts take 11 to 12% of that time with AVX-512 and blocks of
7,000, also with `--protocol-version 1`, which maintains them too.

## Restart

| Setup, on a shared 32-core machine | Time |
|---|---|
| 2 cores, 11.9 million transfers after the snapshot (170 s at 70,000/s), until consensus starts; seven runs | 9.6 to 16.4 s |
| One of four operators at 30,000/s, all cores, [until it signs](figures-recovery.md); one run | 10.2 s |

A restart reads 0.6 to 1.5 GB of the snapshot. A virtual machine that
returns free memory to its host adds up to 4 s of CPU time for each GB.

## Retired receipts

The same benchmark on 2 cores without AVX-512, with blocks of 3,000 and files in memory; one run each, at a load average of 50 to 75. The last column
adds `--active-receipts 80000000`, so a tenth of its transfers are of old receipts.

| Receipts ever issued | 8 million | 80 million | 800 million |
|---|---|---|---|
| Resident with the holdings index, GiB | 1.0 | 4.5 | 6.9 |
| Uniform transfer, median block, us | 2.9 | 4.7 | 4.8 |
| Proof of a uniform receipt, newest checkpoint, us | 28 | 63 | 78 |
| Loading, s | 1.7 | 12.6 | 20 and 30 in two runs |
| New snapshot file with 60 s of results, GB | 0.17 | 0.76 | 2.9 |
| Snapshot that appends 140 s of changes, GB | 0.12 | 0.14 | 0.16 |
| `retired/`, GB | | | 4.1 |

## Memory

Largest resident size under load, one run each:

| Rate | Operators | `cpu_count` | Duration | Resident |
|---|---|---|---|---|
| idle | 4 | 2 | | 4.1 GB |
| 30,000/s | 4 | 2 | 170 s | 4.9 GB |
| 30,000/s | 4 | 32 | 170 s | 5.3 GB |
| 70,000/s, allocator purging every 4 s instead of 30 s | 1 | 4 | 170 s | 5.4 GB |

Calculated sizes of the ledger's parts:

| Part | At 30,000/s | Grows with |
|---|---|---|
| Receipts and their tree | 3.2 GB | 40 bytes a receipt; in a [pruned chunk](../../docs/protocol/state.md#retired-receipts) 0.7, and up to 256 for an active one |
| Holdings index | 0.4 GB | active receipts and pledges |
| Accounts, portfolio counts and the terms tree | 0.36 GB | accounts and receipts |
| Upper tree levels of 35 views | 0.2 GB | receipts, up to 0.3 GB |
| Previous records of those views | 0.13 GB | the rate |
| Results of the last 60 s | 0.14 GB | the rate |

Memory thus depends on how the active receipts are spread. By calculation, 80 million that are evenly spread over 800 million take 10 GB.

Views and results reach their size after 70 s of load. The previous receipts of views are limited to
12 KB times `max_requests_per_second`, 1.2 GB by default; a snapshot also keeps those since its own state
until it is written. In 30 minutes at 7,000/s and a tenth of the receipts, an operator stayed between
818 and 882 MB from the second minute on.
