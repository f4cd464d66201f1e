# The index of the log

**Problem.** A chain of title and the result of an old request are somewhere in a log that grows by 360 GB on a peak day. Finding them must take time proportional to the answer, need almost no memory, and not slow 30,000 transfers a second.

## Options

Only the last was built; the others were rejected by arithmetic.

| Option | Cost |
|---|---|
| Scan the log | A request with a known expiry still needs 60 s of blocks, 250 MB. |
| Link each change to the previous one | The newest link of each receipt is 0.3 to 0.6 GB of memory, and requests are not covered. |
| A B-tree on disk | 60,000 random keys a second dirty as many 4 KiB pages, 240 MB/s. |
| A general log-structured store | Stores keys and values, and has its own log and threads. The data here is already in a log. |
| Sorted runs of 8-byte entries that name only a block | 16 bytes a transfer, written up to three times. |

An entry has 39 bits of an id and a height. A lookup reads the block and finds the answer there, so a collision or a stale entry cannot produce a wrong answer. Only absence rests on the index, which therefore covers consecutive heights and starts again after a gap in the log or a bad checksum.

The change feed needs no index: a cursor is a height and an ordinal. The log lacked the ids that a block created, so each execution record now has the receipt and account counts before it.

A query first indexes the newest blocks itself. Otherwise it would be up to a second stale, and all operators would be unavailable together during the largest merge, which they reach at the same height.

## Measurements

One 32-core machine, loaded by other jobs (load average 20 to 270). Files were in the page cache, so a cold disk adds up to 18 reads for each run. `cargo run --release -p vidalia-history --example history_benchmark`, with blocks of 3,000 transfers:

| Receipts | Transfers | Indexing, wall time | Index | Request, p50 | Receipt, p50 |
|---|---|---|---|---|---|
| 1 million | 9 million | 0.47 us each | 144 MB, 8 runs | 0.76 ms | 6.4 ms for 10 changes |
| 80 million | 9 million | 0.66 us | 144 MB, 8 runs | 0.86 ms | 0.79 ms for 1.1 |
| 80 million | 36 million | 0.75 us | 575 MB, 2 runs | 0.66 ms | 0.70 ms for 1.4 |

The time is that of decoding one block for each change. The largest merge, of 0.54 GB, took 5.1 s. A full index of 16 GiB has up to about 60 runs; that was not measured.

Four operators, 1 million receipts, 30,000 transfers a second for 15 s, alternately without and with the index:

| | Acknowledgment p99 | Submit to proof p99 | CPU time of the index thread |
|---|---|---|---|
| without | 320, 288, 2,001 ms | 2,206, 2,179, 2,269 ms | 0 |
| with | 296, 338, 304 ms | 2,201, 2,250, 2,213 ms | 0.157, 0.155, 0.161 s |

No effect on latency is visible; the worst run had no index, at a load average of 150. The cost is 0.35 us a transfer, or 1% of a core.

## Choice

The index is on by default, on a low-priority thread. For 100 operators on one machine, 1% each is a whole core, so a local cluster starts it at the first query that needs it. Turning it off there would have left `vidalia title` without an answer.

An old result is not proved. That would need the block's signature or a path in the blocks tree, and an operator keeps neither. The client requires `f + 1` equal answers instead.

## Changes of an account

The account filter scanned the log, 32 MiB a page, so its time followed the registry's traffic. The index now also has an entry for each account that a change names, and one for each enforcement, which every account's feed includes. A transfer takes up to 32 bytes instead of 16, which halves the history that 16 GiB covers. The indexing time was not measured again by itself. A cursor that is older than the index still scans the log.

A local cluster of fewer than 16 operators now indexes from its start.

## A damaged index gave wrong answers

Only absence rests on the index, and the checksums did not protect absence. Each page had a valid checksum by itself, so a run that was cut at a page boundary, had two pages exchanged, was overwritten by another run or came from another log reported committed requests as unknown.

| Option | Result |
|---|---|
| One hash of the whole run, checked at open | Reads up to 16 GiB at each start, and misses damage while the file is open. |
| A footer with the length and range | Misses exchanged pages, and an overwrite while the file is open. |
| The range, the last state root and the page index under each page's checksum, and a last page that is always short | Chosen. No additional bytes except an empty last page, and one page read for each run at open. |

The index was also rebuilt only when a backfill reached height 1, so never in a registry whose oldest blocks are gone. It now also is after 600 blocks without progress of the backfill. A gap among the indexed heights no longer removes runs: a lookup reads only the blocks that match, and fails if one of those is missing.

## A year of runs

Runs stopped merging at 512 MiB, and a lookup bisected each of them: about 40,000 runs and 700,000 reads after a peak year. The default limit of 16 GiB hid that, by forgetting all but six peak hours. Title proofs need all of it.

| Option, by arithmetic | Reads after a year | Cost |
|---|---|---|
| A Bloom filter for each run | Few | 3 TB of filters, or one read for each run |
| Shards by key, one set for each day | 365 times the depth | Thousands of files, and it still grows by the day |
| Merges without a level limit, bisected | 90 runs times up to 28 | Entries are written six times, 4 MB/s at the peak |
| **The same, with each run a static B-tree** | At most 450, of which the upper layers stay in the page cache | 0.2% more bytes |

The 24 bits of a height offset end the merging at 19 days, so the count still grows by 20 to 35 runs a year. A merge knows its number of entries in advance, so every layer has a known offset and the writer needs no memory. The largest merge, 1.4 TB, takes a day at its pace, so merges became state machines that advance after each flush. A restart loses their progress. A merge also takes its size in free space, and would have ended the operator with a full disk; it now starts only if it leaves half.

One bad page, a gap after a state sync or a backfill each used to discard the whole index. With a year in an archive that is 136 TB of reads. Runs now stay, and the indexed range grows downward until it meets them. That also replaced the guess that a backfill had ended after 600 blocks without progress. Opening the index used to read the last block of each run and to delete the run if that failed, which an unavailable archive would have turned into the loss of the index.

The benchmark above, at 36 million transfers, on tmpfs at a load average of 65: 0.90 us each, 5 runs, a longest step of 0.41 s instead of 5.1 s, a request in 0.56 ms and a receipt in 0.64 ms. No index above 0.6 GB was built; the figures for a year come from running the merge policy on names. My guess of fewer than 90 runs was one too low.
