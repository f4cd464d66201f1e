# Ten harvests

## Problem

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

## What a retired receipt costs

These figures are calculated from the formats.

| Where | Bytes | For 80 million |
|---|---|---|
| Memory: the record and its part of the tree | 40 | 3.2 GB |
| Each of two snapshots | 32 | 2.6 GB |
| Terms on the bulk disk, unless it is a part of a split | about 490 | 39 GB |

## Ten harvests

The customer has 80 million receipts at a time. If all are replaced each year, with quotas that sum to
90 million:

| Harvests | `receipt_capacity` | Memory of the receipts | Snapshot writes, one each 120 s | Terms | Rebuild at 1 Gbit/s |
|---|---|---|---|---|---|
| 1 | 90 million | 3.2 GB | 21 MB/s | 39 GB | 6 minutes |
| 2 | 180 million | 6.4 GB | 43 MB/s | 78 GB | 11 minutes |
| 5 | 450 million | 16 GB | 107 MB/s | 196 GB | 28 minutes |
| 10 | 900 million | 32 GB | 213 MB/s | 392 GB | 56 minutes |

This is an extrapolation; nothing above 80 million receipts was run. Ten harvests fit the protocol, whose
limit of 2^32 - 1 receipts is 53 harvests. They do not fit the reference machine: the second needs 16 GiB,
and the tenth 48 GiB. From about the third, a quorum should also raise `snapshot_interval_periods`, which
lengthens the replay at a restart. The time to load a snapshot grows tenfold.

The remedy is known and not built. Ids are dense and a harvest retires roughly in order, so old ranges of
the array become all retired, and a retired record never changes. Such a range could move to an immutable
file and leave one hash in memory, as terms do. That changes no root and needs no protocol version.
