# Throughput of one client process

## Problem

The packages committed 2,300 independent transfers a second, against a target of 5,000, and several
commands failed at 2 Mbit/s. [The results](figures-clients.md) give the setup and the final
runs. The machine was shared, at a load average of 30 to 100, so single runs differ by a third.

## Earlier runs

Transfers a second, healthy / with 2 of 7 operators frozen.

| Version | JavaScript | Python | `transfer-file` | Concurrent promises | 32 threads | 1,024 threads |
|---|---|---|---|---|---|---|
| Before | 2,553 / 2,671 | 2,725 / 2,464 | 16,085 / 11,101 | 381 / fails | 78 / 65 | 81 / fails |
| Each block parsed once; shared write calls | 5,399 / 3,117 | 3,479 / 2,756 | 8,485 / 10,670 (unchanged code) | 360 / 365 | 78 / 63 | 81 / 85 |
| Shared version reads | 3,989 / 5,033 | 3,029 / 3,534 | | 2,220 / 1,970 | | 310 / 332 |
| Pages of 400; libsodium; a window in Rust | 5,194 / 6,007; 5,645 / 6,345; 7,277 / 8,380 | 5,296 / 4,947; 4,959 / 6,973; 5,503 / 5,942 | 11,370 / 5,708; 10,493 / 5,617; 13,933 / 7,306 | | | |
| The same, alone | | | 16,382 / 6,393; 16,708 / 10,686; 14,917 / 14,551 | | | |

## Changes

| Change | Gain by itself |
|---|---|
| JavaScript: precomputed Miller lines of both G2 points | pairings from 2,800 to 2,100 of 12,300 profile samples |
| Native SHA-256, and reuse of the previous path's nodes | paths from 1,530 samples to under 450 |
| Signing on the thread pool | not timed alone; signing was a fifth of the main thread |
| Python: pages of 100, 256 and 400 | 255, 216 and 202 µs of CPU time a transfer |
| libsodium instead of OpenSSL | 44 to 25 µs a signature |
| One page is parsed and verified at a time | garbage collection from 32 to 20 µs; wall time from 188 and 208 to 176 and 185 µs |

A pairing still takes a quarter of JavaScript's main thread at any rate, because ten blocks arrive each
second. Binary acknowledgments and batched pairings are untried.

## Wrong guesses

- **Signing in each page's thread** made Python slower than before, at 570 µs a transfer. The calling
  thread now signs.
- **A lock around the signature cache** was 27% of Python's profile, since every hit took it. Only a miss does now.
- **Sharing write calls was expected to speed up 1,024 threads.** Their version reads were the limit, so
  writes never queued.
- **`transfer-file` with frozen operators** waited 1.25 s in each chunk. A trace showed that the frozen
  operators were never avoided, because no later call overtook theirs, and that the previous chunk's
  results marked the link as busy for 1 s. A hedge that wins now opens the circuit breaker, and the mark
  lasts 250 ms.

## A slow link

| Command | Failure at 2 Mbit/s | Correction |
|---|---|---|
| `import` | Its body of 1 MB was hedged during the upload; 5.5 MB were sent, and the requests expired. | Deadlines start after the time of the upload. |
| `transfer-file`, `export` | 8,192 or more proofs at one checkpoint outlasted it. | Batch proofs, and each page may use a later checkpoint where the command allows it. |
| Python in bulk | Stopped by hand after 145 s and 30 MB. | gzip, signing just before sending, and a window that follows the pages' duration. |

`issue` without its cache still downloads one whole proof for each receipt of the site.
