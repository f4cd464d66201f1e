# Indexes for listings

**Problem.** Listing an account's holdings or a site's receipts must take time proportional to the answer, fit beside 4.7 GB of state and not slow transfers. The setup is that of [state-tree.md](state-tree.md).

## Holdings

In release 0.1.0 each account had a sorted array of 4-byte receipt ids, which became a B-tree above 4,096. Rejected by estimate: linked lists through the receipts (8 bytes each, and no stable cursor), and one B-tree of account and receipt pairs (over 0.8 GB).

| Mean time of a uniform transfer | 1 million receipts | 80 million |
|---|---|---|
| added by the index, first version | 0.25 to 0.63 us | 0.79 us |
| with prefetch of each set's header and array | 0.20 to 0.25 us | 0.61 us |
| and with one tree level freed | the same | 1.23 us, in a run that was 1.7 times slower throughout |

That is 20 to 50% of execution, too much to charge an operator that nobody asks. The index is therefore built on the first query, or by `prepare_holdings`, while execution continues: 0.02 s at 1 million receipts and 3.6 to 5.9 s at 80 million. That first query is the exception to the time bound.

With the index the ledger first reached 5.3 GB. Building it now frees the receipts tree's lowest level, which gives 4.69 GB and costs the difference between levels 2 and 3 in [state-tree.md](state-tree.md).

### Batched changes

Each change missed the cache for the set's header and its array. Now 256 accounts share one array and one queue, which is merged when it has a sixteenth of the array's length. A listing also reads the queue.

The ledger benchmark ran both at the same time, at 80 million receipts, 2 million accounts and blocks of 5,000, on 32 cores with a load average of about 80. The first three pairs had huge pages and no link-time optimization.

| | Sorted arrays | Batched |
|---|---|---|
| Uniform transfer with the index, us | 5.96, 6.70, 5.35, 4.83, 3.66, 4.37 | 4.08, 6.85, 5.13, 4.02, 4.87, 3.84 |
| 20 holdings, us | 2.5 to 3.4 | 3.5 to 8.8 |
| Building the index, s | 5.3 to 7.3 | 5.9 to 8.2 |

It won four of six pairs, with a median gain of 8%, which is within this machine's noise. It was kept because an earlier prototype had measured 18%, and it uses 25 MB less.

## Receipts of a site

A list of ids for each site would take 0.32 GB. A receipt's site never changes, so the index instead has a 12-byte entry for each site and each page of 512 receipts that contains one of its receipts, and a lookup scans that page. By arithmetic this is 2 MB if sites import in bulk and 0.19 GB if 100 sites issue in turn; it approaches 12 bytes a receipt if more than 500 do. Transfers never touch it.

## Query times

| One thread, files in memory | 1 million | 80 million |
|---|---|---|
| 20 holdings | 0.8 to 1.1 us | 2.0 to 3.1 us |
| 100 receipts from a serial, in a version that also read and verified their terms | 82 to 109 us | 90 to 166 us |

## Building the holdings index at start

Over HTTP, the first query took 72 ms at 1 million receipts and 4.6 s at 80 million. Building on demand also saved less than it seemed: any client could start the build, so no operator could count on the saving. A low-priority thread now builds the index once a loaded state has caught up. The first query, 20 s after the start, then took 0.9 and 1.1 ms. A devnet of 16 or more operators still builds on demand.
