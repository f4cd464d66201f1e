# Review of the trees, indexes and parameters

A model that did not write the code made this review. It is no outside audit. It covers what
[seam-review-of-inputs.md](seam-review-of-inputs.md) left out, as of fbef4c1: `merkle` as requests and
state sync reach it, the query indexes and parameter changes. It also covers commits 634f9e6, 19155b3
and 7df6dfc, of which only the first changes the product, and four relaxed simulator checks.

It found no way for `f` operators to halt the registry, crash an operator, take or lose the key, or
obtain a wrong signature. Everything here is by reading or calculation; no test was run. It did not
read the HTTP server, the source of rustls or the hash library.

## Limits found

| Limit | Calculation |
|---|---|
| Requests of 255 transfers can take an operator above the memory target of 6.5 GB. | The undo log keeps 36 bytes for each receipt that changes in a period, for 35 views. The ordering rate allows about 800,000 transfers a second. Holders of 1.6 million receipts can so occupy 2.0 GB, if execution keeps up. With 4.8 to 5.6 GB measured at 80 million receipts, that gives 6.7 to 7.5 GB. It fits into 8 GiB; an operator with less memory could crash. |
| A large shard of the holdings index slows execution. | A merge holds the write lock and copies `sqrt(N) / 16` ids for each change, where `N` is the number of receipts of 256 consecutive accounts: 62 at 1 million, and 360 at 33 million. |
| An honest link pays for a connection that ends within a TLS record. | The charge is at most 4,101 messages against a burst of 4,000. Reading pauses for up to 75 ms if the budget was full, and about 1.1 s if it was empty. |
| An honest connection eventually closes, because `excess_bytes` never forgets a key update. | That takes at least 38 updates, each after `2^24` records. The link then reconnects. |

## Suspicions dismissed by reading

| Suspicion | Reason |
|---|---|
| Honest traffic exceeds `MAX_EXCESS_BYTES`. | Complete records are subtracted before the check, and an incomplete one has at most 16,405 bytes. Session tickets are off. This relies on `fill_buf` returning one record at a time. |
| Short records throttle an honest link. | A TLS write makes at most one, which ends a frame unless the send buffer is full. Heartbeats and filtered copies now count, but a link could already be charged for every message that it carried. Each link has its own budget. |
| A minority changes a parameter, or combines approved changes into invalid parameters. | Each change needs a quorum, and is checked again together with the scheduled ones when it applies. Halving is relative to the current epoch. |
| Parameters of version 1 become invalid under version 2, so that snapshots do not load. | `check_rules` runs only for the genesis and for a change. |
| A valid timeout fails an assertion of `Timing`. | The assertions depend only on a step that is clamped to 10 to 100 ms, and an existing test covers every step. |
| A request makes the holdings index allocate by a chosen id. | Execution checks that each holder and pledgee exists. |
| A rollback, a pledge to oneself or a transfer to oneself corrupts an index or a tree. | Indexes read the journal after rollbacks. A removal precedes its insertion, and the newest change of an id stays. No outcome depends on the query indexes. |
| Building the holdings index changes a root or breaks a view. | It raises the base level to at most 4, the lowest that a view reads. |
| A reader sees uncommitted changes and fails `assert_committed`. | Execution holds the write lock until the trees have committed. |
| A chunk with other bytes has the same root. | Receipts and results hash their raw bytes, and the encoding of accounts is injective. The signed sizes fix each item count, and so the shape of each subtree. |
| A manifest overflows a frontier or an allocation. | Its sizes are under the signed root, and the frontier's length must match its size. |
| A leader or warehouse makes a snapshot too large to send. | Against a message limit of 16 MiB, one block's results have at most 5.7 MB and a chunk of sites about 0.4 MB. The pace of votes limits the result window to about 2,000 blocks by default. |
| A view that is evicted before its snapshot starts stops an operator. | The snapshot is skipped with a warning. |

## Relaxed simulator checks

| Commit | Relaxation | Verdict |
|---|---|---|
| 5bbe12b | An expired request needs no acknowledgment if too few honest founders kept their data. | It applies only with `prune_history`, which is off by default. It exempts the known fault in [adversarial-schedules.md](../../decisions/adversarial-schedules.md), and is wider than that fault: it also exempts blocks that the newcomers executed. |
| 4e1ab93 | A returning operator gets `peers.identity_files` if no honest peer that it knew remains. | It exempts a real limit under default settings, which [recovery.md](../../../docs/recovery.md#limits) states. The assumptions in [guarantees.md](../../../docs/guarantees.md#assumptions) do not count that operator as faulty until it is configured, although it can neither vote nor sign. The simulator also configures it if its peers are only leaving and still run. |
| d0c3113 | A pinned client may change its operator after 55 s. | It hides no fault. The deadline of 5 s at a healthy honest operator is unchanged. |
| b2a07d6 | Freshness allows for a forward clock step of up to 2 s. | It hides no fault. Such a step violates the clock assumption, and no schedule draws one. Only `add_up_small_steps` is affected, and it still ends with a check against the true time. |
