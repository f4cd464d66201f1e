# The lifetime limit of a site

## Problem

Through protocol version 3, `receipt_capacity` bounded all receipts, because a retired one stayed in memory. A default registry therefore stopped
issuing after one harvest, each further one needed a vote, and nothing warned. The site with the fastest turnover set everybody's capacity. Retired
receipts are now on disk, so memory no longer justifies that bound. Ids and disks still need one: a site can issue and cancel in a loop.

## Options

All were compared on paper.

| Option | Why not |
|---|---|
| A larger default of `receipt_capacity` | An upgraded registry keeps its old value, and the bound of active receipts, which do need memory, would rise with it. |
| An allowance that grows with time | It needs a new field in each site, or an origin that gives late sites a burst. A pilot that replays ten harvests in a day would be refused. |
| The old rule with ten times the capacity | The fastest site still stops first, with most of the capacity unused. In a registry with small quotas, one site could write a billion records. |
| One shared pool | One site in a loop stops all others. |
| **Ten turnovers reserved for each site, and a shared rest of which a site can take up to 100 turnovers** | Chosen. |

The total is 20 times `receipt_capacity`: 2 billion by default, below the 2^32 that a terms index allows. The rule needs no state, and uses the
sums that the old one kept. It only ever adds to the old limit, so no site loses anything at the upgrade.

A site in a loop writes at most 100 times its quota, or its old limit if that is greater: 50 million receipts for a quota of 500,000, or about 25 GB with terms of 490 bytes. It can
use up the shared part only if it has over a tenth of the capacity, and never another site's ten turnovers. A quorum that adds sites after the shared part is gone
does lower the others' reserve; that is its decision, as before.

## Warnings

One threshold of 80% covers the memory and each site's two quotas and lifetime limit. At ten harvests that leaves two. It does not change the exit status of
`status`, on which scripts rely to mean "this operator signs". The forecast of a full disk now warns 30 days ahead, not 7.
