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

- Voting before the terms and retired receipts of a rebuild have arrived. It changes a rule of voting.
- A lagging operator fetches whole changed chunks, although it has their retired receipts.
