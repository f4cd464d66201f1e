# Portfolio counts

**Problem.** A list of receipt proofs is complete only if the state proves its length. The counts may take at most 10% of capacity, version 1 must replay unchanged, and the activation of version 2 must not make a period late.

## Options

| Option | Result |
|---|---|
| Hash the counts in every block | 1.2 us a transfer in an earlier prototype. The proof would use the receipts' checkpoint. |
| **Hash them once a period** | Chosen. The whole tree of 2 million accounts is 1 million compressions, so the cost has a ceiling at any rate. The counts of a period are proved under the next checkpoint. |
| Hash them in the last block of a period | Impossible: only the next block shows which one that was. |
| Build the tree at the activation | A scan of 80 million receipts takes 0.4 s here, on every operator at once. Maintaining the tree under version 1 too needs no special case, and only the system leaf depends on the version. |
| Store the counts in snapshots | Not needed. Loading counts the receipts, and a snapshot is the end of a period, so the next block commits to exactly those counts. The manifest gains only the 72-byte leaf, and state sync is unchanged. |
| Reuse the record tree | By arithmetic, its views would keep whole 48-byte leaves: 180 to 350 MB. The packed tree keeps 12 bytes for each changed account. |

Six accounts are the most whose leaf fits one SHA-256 block. A block only appends its changes to a list, which is sorted and applied once a period, so a transfer has no further cache miss.

## Cost

The ledger benchmark at 80 million receipts, 2 million accounts and blocks of 7,000, with the holdings index, on an idle machine without AVX-512. Both variants ran at the same time. Its holders are uniform, which is the worst case.

| Transfer, us | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Counts removed | 4.54 | 4.11 | 4.80 |
| With counts | 5.06 | 4.54 | 5.35 |

That is 0.42 to 0.56 us, a tenth of execution. A whole operator takes about 20 us a transfer on the faster reference machines, so the counts cost under 3% of capacity. This share is calculated; no cluster ran without them.

### Version 1 against version 2

The same sizes with AVX-512, alternating, on a shared machine at a load average of 64 to 70. A temporary copy had timers around `PendingCounts::update` and `commit_counts`.

| Transfer and its counts, ns | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Version 1 | 2,900; 345 | 2,465; 280 | 2,710; 321 |
| Version 2 | 2,674; 313 | 2,909; 342 | 2,852; 339 |

The versions differ by -8% to +18%, which is noise: both maintain the tree, so this comparison cannot show its cost. The timers do: 11.4 to 11.9% of execution, without the cache misses that the counts cause elsewhere. That exceeds 10% of capacity only where the execution thread is the bottleneck, near 350,000 transfers a second.

The first block of a period does the work, after that period's predecessor has been sealed, and under a lock that only readers of counts take.

An operator cannot prove the counts under the checkpoint from which it has just restarted, because they belong to an earlier state.
