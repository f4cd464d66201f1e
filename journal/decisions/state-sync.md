# State sync

**Problem.** A wiped operator needs 40 GB from peers of which a third lie or stall, while the ledger moves on and peers keep a snapshot for only four minutes. The target is 1.3 times the bytes divided by the link or disk rate. The setup of the measurements is in [journal/measurements/figures-recovery.md](../measurements/figures-recovery.md); the machine was loaded throughout.

## Choices

These were compared on paper and tested with in-memory peers.

**Terms first, then choose again.** Terms are 93% of the bytes and immutable, so any later state serves them. Only the last 2.7 GB must arrive before peers prune it.

**A signature is not enough to choose a snapshot.** A liar can hold the only snapshot of a real checkpoint and then stall. The client prefers an offer that more than `f` peers make, and falls back to a signed one only so that it can find a changed committee.

**Whole segments in memory.** Terms chunks have variable lengths. Writing them on arrival needs a second file layout; buffering a 31 MB segment gives the normal file, written once and never modified. With 16 segments open, one slow chunk delays only its own segment.

**Timeouts from the median latency.** A fixed timeout either collapses on a slow link or lets stalling peers hold segments. A mean can be inflated by liars.

**Execution records need a vote.** The hash chain covers blocks and batches but not outcomes, so backfill asks for `f + 1` equal hashes.

## Receive path

The first 40 GB run took 62 s: terms at 0.6 to 1.1 GB/s and the snapshot at 0.25 GB/s. Hashing was the suspect, but a profile showed the one bulk thread saturated, mostly by page faults; decryption was 3% of the samples. The frame buffer was freed after every 1 MB frame. Three alternating runs of 5 GB each, at a load average of 84 to 419, so that only CPU time is comparable:

| Version | Bulk thread, CPU seconds | Peak memory, GB |
|---|---|---|
| first | 8.0, 8.2, 8.1 | 0.86 |
| buffer kept between large frames | 4.6, 4.9, 4.6 | 0.79 to 0.93 |
| the same with mimalloc | 4.7, 3.6, 3.8 | 0.74 to 1.11 |

The buffer is kept. mimalloc gained too little here; it was adopted later for signature verification. The snapshot assembler also synced while holding its lock; the sync now runs outside it. In the next 40 GB run, with both changes, terms arrived at 1.3 to 1.6 GB/s and the snapshot took 2.7 s instead of 10.5 s. The second change was not measured by itself.

Limited to 420 MB/s, the rebuild takes 1.13 times the transfer time. Against the local disk it misses the target: the fixed 5.5 s of loading and catching up alone exceed 30% of the 11 to 19 s that the disk needs.

### Several bulk threads

The bulk links were later divided by peer among one thread for each eight cores. The first run to test this did not use it: the devnet gives each of four operators `cpu_count = 8`, which the script had always kept, so there was still one bulk thread. That run is the baseline, at a load average of 61: 66.5 s, of which terms 50.2 s (0.75 GB/s, bulk thread at 80 to 85% of a core), snapshot 6.3 s, loading 3.9 s and catching up 5.9 s. The disk took 1.14, 2.11 and 2.34 GB/s from eight threads just before. A second wipe had the same rate and outlasted the load.

### Page cache

With four bulk threads, the target used 265 s of CPU for one rebuild, and the machine spent twice as much time in the kernel as in user code. Every segment took 31 MB of new page cache, and first use of a page is slow on this virtual machine. Evicting each segment after its sync lets the next one reuse the pages. Two consecutive rebuilds of one cluster, one run each and not alternated; the disk took 2.6 GB/s in 8 GB probes:

| Version | Terms | Snapshot | Loading | Catching up | Total | CPU |
|---|---|---|---|---|---|---|
| Cached | 21.8 s | 6.2 s | 2.2 s | 3.1 s | 33.5 s | 265 s |
| Terms evicted | 14.1 s | 1.6 s | 1.6 s | 6.9 s | 24.4 s | 122 s |

The terms then arrive at the disk's rate. The snapshot fell to 200 to 280 MB/s after its first gigabyte in two of three rebuilds, so its pages are now evicted too. It has taken 1.7 to 3.2 s in each unshaped rebuild since, at the cost of reading 2.7 GB again when it loads.

## Catching up beside the last terms

**Problem.** On a shaped link of 624 MB/s, a rebuild took 86.1 s, or 1.34 times the transfer time. The link was idle for the last 14.9 s: 3.8 s of loading, and 11.1 s in which one thread executed two minutes of blocks. No faster transfer can remove that, and against the disk it alone exceeds the 30% allowance.

| Option | Verdict |
|---|---|
| More frequent snapshots | Rejected on paper: every operator would pay all the time. |
| Snapshot first, then follow the ledger during all terms | Rejected on paper: on two cores, verifying and executing live blocks would compete with the transfer for minutes. |
| Vote before the terms are complete | Rejected: an operator votes only when its whole state matches. |
| **Defer the last 20 s of terms until after the snapshot** | Built. |

Only segments without a local file are deferred. The gap then makes a normal load fail, so a kill needs no marker file. Consensus treats the operator as one that lags.

| Limit | Before | After, with the snapshot evicted |
|---|---|---|
| Link, 622 to 624 MB/s | 86.1 s | 67.4 s; about 5 s of the gain is the eviction |
| Link, 1,225 MB/s | not run | 43.2, 41.2 s |
| Disk | 24.4 s, of which 8.5 s follow the last byte | 39.8, 36.3, 31.0, 26.1 and 31.7 s, each signing when the last byte is stored |

The unshaped totals are worse than the one run before. In the first three the disk fell from 2 GB/s to 0.5 GB/s after about 28 GB, with some 20 threads waiting for it, and the probes before the load were slower too (1.5 to 1.8 GB/s against 2.6). Builds and tests shared the disk. The versions were not alternated, so a cost of the overlap itself, such as the log's syncs between segment writes, is not excluded. The probe now writes the whole 40 GB.

Peak memory rose from 4.8 GB to at most 5.6 GB, because the open segments and the ledger now coexist. A resumed rebuild still verifies its local terms before it fetches more.

## Serving and snapshots beside consensus

**Problem.** With 33 operators fetching at once, the other 67 signed late ([resharing-under-load.md](../measurements/resharing-under-load.md)). Reading the code gave four causes:

| Cause | Change |
|---|---|
| Catch-up had a limit for each peer only, so 33 clients could take 85 MB/s from a server, beside 100 MB/s of state sync, all at normal priority. | One fair queue for both, at 20 MB/s for 100 operators and niceness 10. |
| A client asked for 32 blocks at once with a timeout of 300 ms, so responses that were only queued were requested again from other peers. | The timeout is at least four times the median latency. |
| Each backfilling operator asked all peers for a hash ten times a second, and the hashed bytes were not charged. | Four pages a second; bytes read are charged. |
| All operators wrote their snapshot at the same moment, at full speed, syncing every 32 MiB. | Synced steps of 4 MiB over 40 s, evicted from the page cache. |

Together they took the lag of a replacement of 33 from between 4.5 and 6.2 s to 0.96 s. They were not measured one by one, and that run also had other changes to consensus and a higher scheduling priority than the machine's other work, so the gain is an upper bound.

Rejected on paper: one budget for everything, because a live operator that lacks one batch of the newest block would wait behind 1 MiB chunks on a low-priority thread; and a shared token bucket without a queue, which 33 liars would drain. Pacing has a cost: a restart replays up to 160 s of blocks instead of 120 s, and peers keep a snapshot for 200 s instead of 240 s.

A period's share now leaves before its view is created. Only the publication of the checkpoint to clients waits for the view, because a proof needs it.

## Finding the committee after a wipe

A wiped operator knew only the founders and its configuration. Having `init` or the devnet pin the key does not help, since the key does not exist yet and the peers go stale anyway. Accepting unknown peers and checking their snapshot under the group key would open the peer port to anyone. The operator now stores the key and its peers beside its secrets, which it needs in any case.

## Earlier runs

Before these changes, at a load average of 36 to 250: a restart with 94 s of load to replay took 12.8 s with `cpu_count = 8`. Wiping 33 of 100 operators took 4.8 to 6.7 s with a lag of 812 ms at a load average of 8, and 11 to 16 s with a lag of 6.4 s at 212.

Before the page cache changes, with one bulk thread and serving limited to 420 MB/s, a rebuild took 108 s. Wiping 33 of 100 operators at 100,000 receipts took 1.3 to 2.8 s.

The first run with an intact and an old disk took 8.4 s and 38.2 s, and had one period with a lag of 5.3 s while no operator was recovering and other work overloaded the machine. Repeated at the highest CPU priority and a load average of 150, no period of 415 exceeded 1.14 s, so the cause of that lag was not established. The restart took 18.0 s in the repeat: 5.1 s of loading and 11.0 s of replay.

## Mistakes

- The server forgot a client whose queue emptied, and started it level with the least-served one. Of eight clients, three were never served and one got 2% of what the others did. It now keeps each client's byte count.
- Loading a snapshot deleted all terms after it. A kill during the rebuild of an old disk therefore lost the download. Later segments now stay until appends reach them.
- The governance chunks were fetched twice, for the committee and for the snapshot. At 100 operators and 100,000 receipts that was about a tenth of the bytes.
- A resumed rebuild peaks 1 GB higher than a fresh one. The likely cause, not confirmed, is that the allocator keeps the buffers with which eight threads verified local segments.
- An empty or short `Blocks` response counted as no failure, so a quick liar could stay the preferred peer. A response must now reach the height that its sender claimed.

## Voting before the terms

This was [a mistake](../bugs/sync/successive-wipes-lose-old-terms.md), and is undone. The deferral stays.

The table above rejects a vote before the terms are complete. With ten harvests they are 400 GB, or hours in which the registry tolerates one
fault less, although no execution reads an old term. The client now defers every full segment that has no local file, and the restriction
`terms_incomplete` leaves only voting and signing.

No rule of `ChainGuard` changes. Its models start a wiped member from a signed snapshot and have no terms, so they describe exactly this state.
`signing` and the health check stay false, or an administrator who replaces disks in turn could lose the last copies. A kill makes the load fail
at the gap, as before; the vote log survives, as after any other corrupt state.

The cost is the one that was rejected on paper: live blocks share the link and the cores with the terms. At 30,000 transfers a second they
take about 50 Mbit/s, so below about 220 Mbit/s the whole rebuild needs over 1.3 times the time of its own bytes, by calculation.

One run of `measure recovery wipe@2000` with four operators, 20 million receipts, 444 bytes of terms and 30,000 transfers a second, at a load average of up to 130:
the operator had loaded the snapshot and completed its vote log 3.7 s after its start, and had all 9.5 GB after 49.4 s, which is 1.23 times the link's time. It was not limited to 2 cores.
