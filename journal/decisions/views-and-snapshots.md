# Views, the result window and snapshots

**Problem.** Proofs against 32 past checkpoints and a 2.9 GB snapshot must not stall execution, and a restored operator must skip exactly the requests that the others skip. The setup is that of [state-tree.md](state-tree.md). Options marked "by estimate" were not built.

## Views

A view copies the tree's upper levels (at most 5 MB at 80 million receipts), and the tree keeps the previous value of each record that changes afterwards. The rollback journal already has those values and the commit already sorts them, so execution pays one copy and one merge for each period. A proof copies a page of at most 1,024 records under a read lock, applies the previous values, and hashes outside the lock. It reuses the current nodes of unchanged groups of 16, and compares the page's root with the view, which detects corrupt memory.

Rejected by estimate: copy-on-write pages (60,000 scattered changes a period copy 240 MB of 4 KB pages), and an overlay applied once a period (no root for each block).

| One thread, files in memory | 1 million | 80 million |
|---|---|---|
| receipt proof, newest checkpoint | 29 to 38 us | 32 to 56 us |
| receipt proof, 30 periods old | 96 to 113 us | 90 to 183 us |
| account proof | 3 to 5 us | 8 to 19 us |
| acknowledgment | 1.4 to 2.3 us | 1.4 to 2.1 us |

A receipt proof also reads and hashes 64 terms, which keeps the terms tree at 80 MB.

Two costs remain. Readers wait for the block in execution, 3 to 7 ms for 3,000 transfers. And execution waits for a reader that is descheduled during its copy; the longest is the snapshot writer's 1 MiB. That delay was not measured on a saturated machine.

A snapshot holds a reference to its view, so a slow disk costs memory and never the snapshot: by arithmetic, 1.1 MB for each second at 30,000 transfers a second.

### Creating a view

On 2-core virtual machines under load, creating a view took about 75 ms. It touched about 10 MB of new memory: the copy of the upper levels, and two copies of the period's previous values for their merge. Commits now make the next view's buffer resident in steps of 512 KB, and the merge sorts references and runs six commits later. In one pair of runs on the development machine, the medians fell from 3.9 and 7.0 ms to 1.2 and 0.8 ms. The two changes were not timed separately, and that page faults explain the 75 ms is an inference.

## The result window

The window keeps the results of the last 60 s, which also serve acknowledgments. One hash table over 1.8 million ids would cost, by estimate, a cache miss for each insertion and another for each removal. An id determines its expiry, so there is one table for each 4 s of expiry times instead: execution probes one table of about 1 MB, and eviction frees whole tables. A lookup by id alone probes all of them, in 0.6 to 1.4 us.

Ids are SHA-256 hashes, but a sender can search for ids that share the 17 bits of a bucket, so the tables use a randomly seeded hash.

The blocks tree alone does not show that a snapshot's window is complete: a peer could omit the oldest blocks and present a longer frontier, and the restored operator would execute a request twice. The number of blocks in the window is therefore a leaf of the system tree.

## Snapshots

A chunk is named by its Merkle root, and the file is a sequence of such chunks in any order. One mechanism then serves peers, resumes an interrupted sync and reuses an old or diverged snapshot. Fixed offsets were rejected because the lengths of the governance and site chunks are not under the root, so a manifest could lie about them.

The file holds records and no receipt hashes. Loading rehashes everything, which is also the check against the root.

| With a full window, files in memory | 1 million | 80 million |
|---|---|---|
| write | 0.07 to 0.09 s | 1.3 to 8.3 s |
| load, all cores | 0.3 to 0.4 s | 1.8 to 2.4 s |
| load, 2 cores | | 8.5 to 9.0 s |

A cold disk adds the time to read 2.9 GB, which was not measured.
