# Resources that many faulty peers use together

Every buffer and rate had a limit for each peer, and nothing limited the sums. For 33 members and 42
newcomers, transport buffers came to 4.4 GB and responses to about 190 MB/s. The current totals are in
[peer-resources.md](../../docs/protocol/peer-resources.md). All figures are calculated, and no cluster was run.

## Memory

| Option | Result |
|---|---|
| Smaller frames | Rejected. One response holds a block of 12 MiB or 8 MiB of terms, so every fetcher would need paging. |
| Stop reading at a full budget | Rejected. Partial frames then never complete, and faulty peers keep the budget. |
| Evict the largest buffer | Rejected. 75 peers with 3.4 MiB each would evict every larger honest frame. |
| Evict the oldest buffer | Rejected. Reconnecting resets the age. |
| Evict the highest moving average | Chosen. Peers that keep the budget full have the highest averages. It runs in the 50 ms maintenance pass, and costs a unicast frame a few atomic operations. |

Broadcasts are outside the budget, because one frame would count 99 times. A send timeout bounds them.

## Serving

| Option | Result |
|---|---|
| Lower fixed rates | Rejected. At 5 MB/s, a rebuild beside 33 faulty clients gets 10 MB/s. |
| One fair queue for all budgets | Rejected. Requests for the newest blocks would wait for low-priority disk reads. |
| A total rate, with a guaranteed share | Chosen, for the replica's budgets and for the batches of an open proposal. |

The first version kept the debt that a client built up from spare capacity, so faulty peers could have
suspended a fast rebuild. `keep_share_of_key_that_has_used_spare_capacity` covers that.

A leader served the batches of its proposal at 2.1 MB/s to each peer, 69 MB/s for 33. While faulty members
fetch, an honest voter now gets 524 KB/s. Its part of a saturated link of 200 Mbit/s was at most
735 KB/s; on a faster link it loses more.

## Second reading of 15238c8

A model read its five fixes and found no fault in them. It found two related ones, both fixed. Former
members counted in the divisor of the lanes' receive buffer, so 256 of them cut it from 127 KB to 35 KB.
An emptied send queue kept its entries' memory, which for short bulk frames is over 10 MB.

## Tests

The tests were written with their fixes, and failed with each fix disabled. Without the shared rate, the
replica's test served 44 MB/s; with it, below 21. Without its own, a leader sent 33 peers a burst of 68.9 MB;
with it, below 26. The sum over sites has no such test: one compares it with
the plain sum, and one counts its steps. The new socket options of control, bulk and former members'
connections have no test.

## Limits that remain

- Responses can still exceed 200 Mbit/s. The guaranteed shares that a rebuild and a vote need, times the
  faulty peers, are more than the link. Only a priority for votes and broadcasts at the link would end that.
- A rebuild of terms near 4 KiB each can have 512 MiB of responses in flight. Above 256 MiB some are
  evicted and requested again. Terms of 500 bytes need about 100 MB.
- Faulty lanes can fill the shared half of one voter's window. Every lane keeps its quota, so this was left.
