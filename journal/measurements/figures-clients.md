# One client process

    scripts/measure-clients --binary target/release/vidalia
    scripts/measure-clients --binary target/release/vidalia --slow-link --runs 1 \
        --programs javascript python transfer-file

The script starts 7 operators on loopback, with 470 bytes of terms for each receipt. It times whole
processes, which read versions, sign each transfer and verify each acknowledgment.
The figures are from commit `8913606`, on a 32-core AMD EPYC machine that other work kept at a load
average of 60 to 85. [The journal](client-throughput.md) has the earlier runs.

## Transfers per second

The registry has 700,000 receipts, and each transfer is its own request. Every run is listed.

| Program | Transfers | Healthy | 2 of 7 operators frozen |
|---|---|---|---|
| JavaScript, `submitOperations` | 100,000 | 5,877; 5,787; 5,669 | 5,129; 5,938; 6,075 |
| Python, `submit_operations` | 100,000 | 5,331; 5,032; 5,894 | **2,533**; 6,397; 4,358 |
| The same, second series | 100,000 | 5,846; 5,312; **4,959**; 5,428; 5,790 | 5,308; 5,274; 5,417; 5,019; 5,407 |
| `transfer-file` | 100,000 | 15,142; 11,647; 12,727 | 12,778; 17,016; 11,977 |
| JavaScript at `4391cc8`; the third run on 8 cores at raised priority | 100,000 | **3,848; 3,019**; 6,854 | 4,148; 7,812; 8,598 |
| Python, likewise | 100,000 | **4,125; 3,785**; 5,455 | 5,105; 5,377; 5,908 |
| `transfer-file`, likewise | 100,000 | 9,956; 10,580; 19,178 | 12,450; 11,771; 15,833 |
| JavaScript, concurrent `transferReceipt` | 5,000 | 2,827; 2,201; 2,717 | 1,968; 3,274; 2,829 |
| Python, `transfer_receipt` on 32 threads | 2,048 | 106; 92; 96 | 98; 106; 98 |
| The same on 1,024 threads | 2,048 | 406; 381; 334 | 342; 298; 382 |

Bold runs miss the target: 5,000 a second in bulk, and 70% of the healthy rate with a third frozen. The
cause of the slowest run is unknown; it used no more CPU time than the others. Nor did the bold runs at
`4391cc8`, so they probably waited for a core.

Release 0.3.0, with 100,000 transfers a run on the same machine, at a load average of 55 to 80 that rose to 237 during the last frozen runs:

| Program | Healthy | 2 of 7 operators frozen | CPU time of a run, s |
|---|---|---|---|
| JavaScript, `submitOperations` | **4,365; 4,756; 4,465** | 6,267; 5,586; **2,481** | 21 to 25 |
| Python, `submit_operations` | 5,744; **4,756**; 5,191 | 6,575; 6,940; 5,603 | 15 to 17 |
| `transfer-file` | 13,307; 14,182; 14,724 | **6,884**; 16,645; 16,829 | 2 |

Both packages are bound by one core. In a profile of JavaScript, about 30% of that core verified block signatures, probably one for each page of 400 requests. Larger pages would need fewer, and were not tried.

## Live collateral checks

A new client and 4 operators on loopback with 2 million receipts, on 32 cores at a load average of 50; the command's 20,000 at over 100.
Each cell has the range of at least three runs, in seconds. [The journal](../decisions/block-proofs-in-the-interfaces.md) compares them with checkpoint proofs.

| Receipts, by nonce | `collateral --block` | JavaScript | Python | Page |
|---|---|---|---|---|
| 1 | 0.18 to 0.21 | 0.40 to 0.47 | 0.19 to 0.27 | 0.26 to 0.38 |
| 256 | 0.19 to 0.24 | 0.49 to 0.54 | 0.20 to 0.30 | |
| 20,000 | 2.2 to 2.4 | 3.1 to 3.3 | 2.5 to 2.6 | |

## Calls with signed answers

One call at a time to 10 operators of a debug build on loopback, with 1,000 receipts, on a 32-core AMD EPYC machine at a load average
of 20 to 60. Each figure is the median of 9 calls; [the journal](../decisions/packages-signed-answers.md) has the method and release 0.2.0.

| Call | HTTP calls | JavaScript: ms, CPU ms | Python: ms, CPU ms |
|---|---|---|---|
| First transfer of a client | 8 | 303, 82 | 199, 25 |
| First live proof of a client, including the wait for its period | 8 | 710, 89 | 820, 27 |
| Proof of a named period | 1 | 4, 5 | 4, 3 |
| The same for an unknown receipt | 8 | 20, 17 | 21, 18 |
| Page of the change feed at a named period | 6 | 15, 15 | 16, 16 |
| Release just after its pledge | 11 | 239, 59 | 243, 31 |

A signed answer takes 0.24 ms of CPU time in Node.js, 1.6 ms with the library that browsers use, and 0.06 ms in Python. The proof
of 100 members has 70 KB, and takes 37 ms in Node.js and 2.5 ms in Python; a client keeps it for 60 s.

## At 2 Mbit/s

Proxies limit all of the client's connections together, in each direction, without delay or loss. The
registry has 70,000 receipts. Each row is one run, and none failed.

| Command | Seconds | MB sent | MB received |
|---|---|---|---|
| 10,000 transfers from either package | 31 | 3.7 | 3.6 |
| `transfer-file`, 10,000 rows | 45 | 1.9 | 9.3 |
| `import`, 10,000 rows | 10 | 1.7 | |
| `issue` after those rows, without its cache of receipt numbers | 105 | | 25.5 |
| `holdings --limit 1000` | 9 | | 1.7 |
| `changes --limit 1000`, `title`, `totals`, `prove` | under 3 | | at most 0.3 |
| `governance propose refresh`, `list`, `approve`, `withdraw`, `export` | at most 0.5 | | |
| `bundle` of 64 pledges | 4 | | 0.4 |
| `collateral`, 1,024 receipts | 7 | | 1.1 |
| `holdings --output`, a portfolio of 10,000 receipts | 37 | 0.2 | 8.4 |
| `export --allow-mixed-periods`, 80,001 receipts | 245 | 1.0 | 59.6 |

Operators prove a checkpoint for about a minute. At this speed, an `export` without
`--allow-mixed-periods` or a portfolio is therefore limited to about 15 MB, and a larger one fails with
an error.

## Wallet

`packages/web/test/live/measure-sale.ts` times 20 sales in Chromium, each the first of its page, from the tap on Confirm.
The registry is an idle devnet of 4 operators (commit `158b9469`) on one 32-core machine at a load average of 55. Times are the median and range in ms.

| Browser | Verified acknowledgment | Verified block proof by nonce |
|---|---|---|
| Loopback | 291 (188 to 323) | 574 (474 to 624) |
| Emulated round trip of 100 ms, and a quarter of the CPU speed | 560 (494 to 667) | 904 (778 to 983) |
