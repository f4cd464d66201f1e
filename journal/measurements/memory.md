# Memory

All figures are from a shared 32-core virtual machine, one run each unless stated.

## The growth in the soak

**Problem.** Operators of release 0.1.0 grew by 140 MB between minutes 4 and 28, or 3 bytes a transfer. The holdings index was suspected.

One operator ran at a tenth of the size (8 million receipts, 200,000 accounts), with and without its indexes at the same time. Typical resident MB:

| Build | Transfers | With indexes | Without |
|---|---|---|---|
| 0.1.0 | 0.7 to 5 million | 765 to 792 | 710 to 707 |
| batched holdings | 1 to 12.6 million | 826 to 840 | 763 to 775 |

In 0.1.0 only the operator with indexes grew, by 6 bytes a transfer, and it leveled off after 3 million. The experiment does not separate the two indexes, but the history index has a bounded buffer. Each account's array was allocated exactly, grew by an eighth at its first new receipt, and shrank only after losing a third, so the index grew until every account had traded. Our first guess, that the arrays doubled, was wrong.

The batched index allocates exactly at each merge, and its share stayed near 65 MB. Both operators gained about 0.5 MB a minute, with peaks of 40 MB after stalls of the machine. We attribute that to the allocator, but did not confirm it, and ran no 30-minute soak at full size.

## Previous records of views

A request can change 255 receipts, so at the ordering rate 35 views could keep 2 GB. The oldest views are now evicted above four changes for each request of that rate. Such a load shortens the time for which proofs are served, by arithmetic to about 17 periods. Refusing the load instead would have been a new rule of consensus.

## The allocator's purge interval

On 100 machines, page allocation took 9 to 15% of an operator. Part of that is the growth of views and results in the first 70 s. The rest includes mimalloc, which returns free memory every 4 s.

| Interval | Resident GB at full size and 30,000/s, `cpu_count` 2 | 8 | 32 | Faults a second, `cpu_count` 2 |
|---|---|---|---|---|
| at once | 4.66 | 4.72 | | |
| **30 s** | 4.86 | | 5.31 | 980 |
| 120 s | 4.89, 4.98 | 5.12 | 5.40; 5.68 in a run with a restart | 700 |

At a tenth of the size and 4,000/s, three pairs had 550 to 610 faults a second with 4 s and 240 to 260 with 120 s. Their CPU time did not differ measurably here, and during a stall of the whole machine the longer interval had the larger lags (3.2 to 4.2 s against 2.7 to 3.0 s). The gain on machines whose faults cost more is an expectation, not a measurement. 120 s was chosen first and exceeded the limit of 5.5 GB.

The log's pages stay in the page cache. They are new memory only until the cache has filled the machine, and restarts and catch-up read them.

## The aim of 4.5 GB

It is missed even without the allocator's slack. Dropping tree level 3 would save 0.32 GB and cost about a quarter of the tree's speed. Not copying levels 11 to 13 into views would save 0.08 GB, and was not built.
