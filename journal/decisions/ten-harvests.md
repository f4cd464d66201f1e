# Ten harvests

## The quota

In 0.1.0 a site's `receipt_quota` counted every receipt ever created, the quotas summed to at most
`receipt_capacity`, and nothing could change that parameter. A registry with 80 million receipts a
harvest and the default of 100 million would have stopped issuing a quarter into its second harvest.

Counting only active receipts is not enough. A retired receipt keeps its id and its record, so one
warehouse that issues and cancels in a loop would grow every operator's memory without limit. Each site
needs a lifetime limit too, but `Site`, `SiteLimits` and `Parameters` are frozen formats.

## Options for the lifetime limit

All were compared on paper.

| Option | Why not |
|---|---|
| A fixed multiple of the quota, such as 10 | At the activation of version 2, the bound on memory would grow from 4 to 40 GB without anybody's consent. |
| A new value for each site | New state, and one proposal for each of up to 4,096 sites each year. |
| Only a bound for the whole registry | One site uses it up for all. |
| The site's share of `receipt_capacity`, by quota | When a site is added, an older one can be above its new share, and the shares then sum to more than the capacity. |
| **The largest multiple `k` of its quota such that the sum of `max(k * quota, receipt_count)` over all sites fits the capacity** | Chosen. |

It needs no state. `receipt_capacity` stays the bound on memory, and one proposal raises the limits of all
sites. No site can lower `k` for the others: its term of the sum does not change while it stays within
its limit. Version 1 is the case `k = 1`. A multiple that is an integer wastes up to one sum of quotas, but
only as a number, because memory follows the receipts that exist.

Execution never searches for `k`. It tests the one multiple that the new receipt needs, which takes one
pass over the sites and no cache. The active counts are a function of the receipts and are counted at each
load of a snapshot.

## Retired receipts in memory

In 0.2.0 a retired receipt cost 48 bytes of memory and 32 of every snapshot. A machine of 8 GiB was full
near 150 million, and 400 million took 20 GB. The target is 800 million with 80 million active, of which 8
million are scattered over the old ids.

| Option | Verdict |
|---|---|
| Evict only ranges that have retired completely | On paper: with one survivor in 91 ids, none has. |
| A window of recent ids in memory, and older pages on disk that are prefetched | On paper: 7 GB for any spread, but 3,000 old transfers a second use all operations of the slow disk. It needs a prefetch stage, a surcharge, write-back of pages, and repair before a block can execute. |
| **Keep every active record and the hashes beside it; put the rest on disk** | Built. Execution reads no file, so none of those is needed, and a lost file delays no vote. |

The price is that memory depends on the spread. A lone old receipt takes 256 bytes, so the 8 million take
1.9 GB; 80 million evenly spread would take about 10 GB. The window would win there, but only if nobody
traded them.

Two facts keep recovery simple. A retired record never changes, so a file is right for every older
state, and is only ever replaced whole. And a record stays in memory while any view has a previous value
of it, so a view needs the disk only for the record that it proves.

A peer could hide an active receipt under the hash of a "retired" subtree, and the root would match. State
sync therefore sends whole chunks, and each operator prunes by itself.

### The other structures that grew

| Structure | At 800 million, before | Change |
|---|---|---|
| Upper levels of 35 views | 1.75 GB | Pages grow so that a view has at most 8 MiB. A proof copies only the changed groups of its page. |
| Site index | 3.4 GB with 200 interleaved sites | One entry for each site and chunk. A lookup by serial with 100 receipts rose from 16 to 170 us or more. |
| Split index | about 30 bytes for each split issue | Pruning removes the issues without an active receipt. |
| Terms tree | 0.8 GB | Levels 7 to 10 of old terms are recomputed, which saved 0.27 GB. Level 6 still takes 0.4 GB, also in each snapshot. |

### Snapshots

| Option | Verdict |
|---|---|
| Rewrite changed chunks or pages | On paper: uniform transfers change all of them. |
| One base for both snapshots | On paper: one damaged sector would lose both. |
| **Append patches to the older snapshot's file** | Built. Each file stays complete by itself, so serving, discarding and backups are unchanged. |
| **Pack each field of 128 records into the bits that its range needs** | Built: 2.73 GB became 0.60 GB for generated receipts of one site. Real ones will take more. |

An idle snapshot appends its manifest and index, by calculation 0.3 MB at 80 million receipts.

### Measurements

The ledger benchmark on 2 cores without AVX-512, at load averages of 50 to 100. Each pair ran at the same time, once.
The new build also has the other changes of protocol version 4.

| | 8 million, 0.2.0 | now | 80 million, 0.2.0 | now | 800 million, now |
|---|---|---|---|---|---|
| Resident, GiB | 0.95 | 0.98 | 4.44 | 4.45 | 6.89 |
| Uniform transfer with holdings, median block, us | 2.63 | 2.93 | 4.26 | 4.74 | 4.76; 9.95 in a run at load 100 |
| Loading, s | 1.76 | 1.67 | 10.9 | 12.6 | 20.0, 30.5 |
| Written by a later snapshot, MB | 390 (calculated) | 119, 170 | 2,840 (calculated) | 127, 136 | 149, 157 |

Whole execution is 4 to 14% slower. A profile showed no single cause, and the share of pruning's checks was
not separated. The tree alone, in two pairs at 80 million with blocks of 3,000, went from 411,000 and 448,000
updates a second to 356,000 and 443,000.

Loading from memory-backed files is no quicker: it is hashing. The gain is the quarter of the bytes that a
real disk must read, which these runs cannot show. At 800 million, loading hashes half as much again, and
misses 20 s on these cores.

### Wrong guesses

- Advice against huge pages on freed ranges split the mapping, and `mremap` then failed with `EFAULT` when
  the array grew. Restoring the advice does not merge the parts. Each snapshot now frees the ranges again.
- A view of a small tree had pages of 16 records, below the lowest level that a pruned chunk stores.

### Not built

- Voting before the retired receipts of a rebuild have arrived: their hashes could hide active ones. [Terms follow later](state-sync.md#voting-before-the-terms).
- A lagging operator fetches whole changed chunks, although it has their retired receipts.

## Figures with interleaved hashing

An idle Zen 3 machine without AVX-512; 2 cores for each process, no terms, 2 million accounts, and 80 million active of the 800 million. Ranges of three runs.
Release 0.2.0 at 800 million is extrapolated from its 400 million, which took 20 GB, and from its 80 million.

| | 8 million | 0.2.0 | 80 million | 0.2.0 | 800 million | 0.2.0, extrapolated |
|---|---|---|---|---|---|---|
| Ledger with holdings, GiB | 1.19 | 1.17 | 4.30 | 4.28 | 6.73 to 6.79 | 37 |
| Uniform transfer with holdings, us | 1.6 to 1.8 | 2.5 to 2.6 | 2.0 to 2.4 | 3.6 to 3.9 | 2.3 to 2.9 | |
| Loading from memory-backed files, s | 1.05 to 1.26 | 1.64 to 1.71 | 4.8 to 5.2 | 9.0 to 9.2 | 8.4 to 9.8 | 90 |
| Snapshot that extends a file, MB | 112 | | 115 | | 137 | 26,000 |
| Proof of a uniform receipt, us | 23 to 25 | 36 to 37 | 33 to 37 | 44 to 48 | 62 to 108 | |
| 100 receipts from a serial, us | 83 to 92 | 12 to 13 | 82 to 90 | 12 to 13 | 417 to 466 | |

In a later series, the first loading of each size took 1.9, 9.2 and 14.6 s. A lookup by serial scans half a chunk, which is the price of the small site index.
The tree alone, on one core at 80 million with blocks of 3,000, made 909,000 to 957,000 updates a second, against 458,000 to 464,000. With the level that the
holdings index displaces freed, it was 712,000 to 805,000 against 352,000 to 360,000.

**A whole operator at 800 million** peaked at 7.05 GiB in 150 s at 30,000 writes a second with `cpu_count = 2` and one snapshot, and at 7.86 GiB at 75,000 a second with 12 cores and no
snapshot. The second leaves a machine of 8 GiB nothing for its kernel. A tenth of the writes were on scattered old receipts. At 75,000 a second, one operator's p99 to a
block proof was 296 ms, and 283 ms at 80 million. No disk of 3,000 operations a second was at hand; execution reads no file, and none of 150 samples found one in `retired/` open.

**QMDB**, the engine of its paper (LayerZero-Labs/qmdb at 9d00cf7), with its own `speed` driver and blocks of 100,000, once, on 4 cores of a shared machine at load averages of 45 to 82:

| Entries | Resident, GiB | Files, GiB | Uniform updates a second |
|---|---|---|---|
| 8 million, on disk | 0.91 | 1.7 | 133,000 |
| 80 million, in memory-backed files | 2.2 | 17.3 | 143,000 |
| 800 million, extrapolated | 15 | 173 | |

That rate says little, because it is built for 64 cores and an array of SSDs and got under 4 contended ones. Its memory is half of ours at 80 million, and by extrapolation twice ours at
800 million: it indexes every key, and reads each update's entry from the disk.
