# The read path

**Problem.** A 2-core operator must serve 1,500 checkpoints and 900 proofs a second beside 30,000 writes, and no rate of reads may delay signing. Nothing generated read load, so neither had been tested. The setup below is that of `journal/measurements/figures-reads.md`, at load averages of 30 to 150.

## Overload

Proofs ran on the HTTP runtime's five blocking threads at normal priority, behind a limit of 4,096 calls. A call has up to 256 proofs, so the queue could hold a minute of work and refused nothing. Batches were encoded on the one HTTP thread, and large submissions needed a thread from the same pool.

| 100,000 proofs/s offered to each operator, in batches | Before, 3 runs | After, 4 runs |
|---|---|---|
| Proofs verified per second | 14,100 to 16,700 | 27,600 to 31,700 |
| The other proofs | timed out after 5 s | refused, p99 11 to 13 ms |
| Checkpoint read, p99 | 96 to 274 ms | 12 to 14 ms |
| Acknowledgment, p99 | 410 to 979 ms | 297 to 309 ms |
| Submit to proof, p99 | 16 to 19 s | 5.9 to 6.2 s |
| Checkpoint lag by long poll, maximum | 65 and 75 ms (2 runs) | 34 to 42 ms (3 runs) |
| Checkpoint lag in the write driver, maximum | 65 to 281 ms | 51 to 2,069 ms |

The rate before includes the 5 s in which the last calls timed out, so the change did not double the capacity.

The last row first looked like a priority inversion on the ledger's lock. A separate long poll showed that signing was on time: the client applies a refused proof's `Retry-After` to all reads from that operator, checkpoints included. That is not changed. In one later overload run of 16 s, a driver exited with an error and the script discarded its report. The suspected cause is a late checkpoint from the same backoff, but that is not confirmed. The script now prints the report. An attempt to reproduce it, with all four operators on two shared cores, 8,000 writes/s and the same flood for 30 s, had no violation or unexpected outcome, but 437 proofs of the writer failed.

| Option | Decision |
|---|---|
| All reads at low priority | Rejected without a run: on a saturated machine it delays the proof that follows each write. |
| A fixed rate limit | Rejected without a run: it refuses an export while cores are idle. |
| A budget at normal priority, and the excess at low priority in a queue of about 100 ms | Chosen. Limits count proofs, not calls. |
| A budget for each client address | Not built. It would protect a writer's batches from another address's flood, but not behind a proxy. |

Floods of small calls, one run each, were limited by the generator to about 18,000 checkpoints or 8,700 single proofs a second for each operator. The checkpoints changed no write figure. The proofs raised the acknowledgment p99 to 446 ms before and to 324 ms after, and the maximum checkpoint lag to 155 and 85 ms.

## CPU time of a proof

The first guess was hashing, since a proof rehashes 64 terms. `perf` at 1,800 proofs/s gave hashing 7%, and the kernel's context switches and wakeups 32%: each proof woke the HTTP thread, a pool thread, and the HTTP thread again. In batches under overload a proof costs about 55 us.

Coalescing up to 16 small reads into one wakeup was built in two forms, and removed.

| Form | Alternating runs, against the code before the scheduler | Cost |
|---|---|---|
| Wait 4 ms after every read (30a7134) | 3,000 checkpoints/s and 1,800 proofs/s added 0.33 to 0.38 cores, against 0.37 and 0.42 | A sequential client's query took 5.2 ms instead of under 1 ms. |
| Wait only after three simultaneous reads (62a7117) | 1,800 proofs/s on a quieter machine used 0.160 to 0.179 cores, against 0.152 to 0.166 | No gain. |

So the CPU time of a single proof was not reduced. It depends more on the machine: about 90 us at a load average of 17, and 210 to 310 us at 80 to 150.

With the first version at 80 million receipts, the HTTP thread had 52% of the samples, three fifths of them in the kernel, and proof construction 38%, with no function above 5%. Not built: proofs on the HTTP thread with non-blocking file reads, which help only while the terms are in the page cache; and a cache of all 1,221 open segments, for a few percent.

## Mirror

The mirror now caches encoded responses and shares every proved route with the operator. A miss is one more HTTP call and a verification, so its rate of distinct proofs is no higher than an operator's. Coalescing misses into batch calls was not tried.

## One budget for all reads

This replaces the scheduler above. **Problem.** On 100 machines, 2,400 single calls a second to each operator took acknowledgments to 16 s. The tunnel, the kernel and the host spent about 400 us on a call, outside any thread that a priority could restrain, and checkpoints had no limit.

| Option | Decision |
|---|---|
| Refuse the excess at once | Rejected without a run: a 429 is as many packets as a checkpoint, and frees the client for its next call. |
| Charge the CPU time of the reading threads | Rejected without a run: it misses most of the cost. |
| A fixed rate | Kept as the minimum and the maximum. |
| **Delay the excess, at a rate that leaves 30% of the cores idle** | Chosen. 3,000 verifiers with one connection each and a wait of 4 s send at most 750 calls a second. |
| A list of routes with priority | Rejected: fair queuing among routes protects version reads without a list, and covers new routes. |
| Prefer proofs that wait for a checkpoint | Rejected: every client's proof does that by default. |
| The writer sends its request id with the proof | Rejected: a bank does not have it, and released clients do not send it. |
| **Prefer the first proof of a receipt that the undo log shows as changed** | Chosen. The rate of writes bounds that class. |

Two operators of 2 cores at 30,000 writes/s, one run a cell, on cores that other jobs shared. The first row is commit a1b678e.

| p99 of acknowledgment; submit to proof | 15,000 checkpoints and 9,000 proofs/s each | 1,500 and 900, live |
|---|---|---|
| Before (1.3 cores; 80% served) | 864; 2,577 ms | not run |
| Writers' proofs have 8 times the weight (0.7 cores) | 813; **3,582** ms | 443; **3,517** ms |
| Writers' proofs have their own bucket (0.7 to 0.8 cores) | 440; 2,401 ms | 576; 2,703 ms |

The weight was a wrong guess, and made writers slower than no budget. Their proofs all arrive with a checkpoint, and a flood keeps the common bucket empty, so 1,800 proofs waited for income. Loopback does not reproduce the collapse of the 100 machines, so the first row is no failure, and the budget serves far fewer reads there: 6% at ten times the target, on cores without idle time.

Time of low-priority threads first counted as busy. It now counts as idle, because writes preempt it.

One later live run had 11 s. Its driver started 4.5 s late, and an HTTPS benchmark on other cores took 5.4 s in the same seconds, so a stall of the machine is the likely cause. Three repetitions took 2.5 to 2.8 s.

Not bounded: accepting connections and parsing requests. Nothing distinguishes a writer's new connection from a reader's.

## Early refusals

**Problem.** On 100 degraded machines, proofs took up to 12.9 s while acknowledgments stayed under 3.3 s, and one driver's
refused calls took 2.8 s on average. A read waited for the budget for its whole `wait_ms` of 5 s, and up to 2 s for a
thread, although 66 other operators could have served it. Even a `not_ready` waited for the budget. A small lasting
excess fills such a queue, so that every served read is late too.

| Option | Decision |
|---|---|
| Refuse every excess at once | Rejected for the reason above: a flood then costs a full call for each refusal. |
| A larger minimum rate | Rejected: it is about a tenth of the CPU time, and writers have as much again. The queue would still fill, at a higher load. |
| Refuse after 200 ms, or at once when that is certain, within a rate of refusals that addresses share | Built first, and measured below. A flood uses up its share of that rate and is then delayed as before. |
| **The same, but in the budget's queue only while the rate is at its minimum** | Chosen. The wait for a thread is always limited, because a stalled disk leaves the cores idle. |

Each proof adds 2 ms to the limit, so that the pages of a download can queue. In simulated time, with 20% more calls
than a saturated core admits, every call now ends within 202 ms and the served rate is unchanged.

**Wrong guess.** The condition first seemed needless. Four operators of 2 cores took 30,000 transfers a second on an idle
machine, while four mirrors served 50,000 block proofs a second, ten times these operators' share. All clients had one address.

| p99 in s, three or six runs | Acknowledgment | Submit to block proof |
|---|---|---|
| No reads through mirrors | 0.40 to 0.41 | 0.41 to 0.42 |
| No early refusals, and slower signatures | 0.45 to 0.48 | 0.48 to 0.51 |
| Early refusals at any load | **1.0 to 1.4** | 1.0 to 1.4 |
| The same, once a refused nonce read no longer paused the client's writes | 0.41 to 0.42 | 0.5 to **5.4** |
| Early refusals only at the minimum rate | 0.41 | 0.42 to 0.44 |

A refusal stops a client's calls of that kind to that operator for a second. That helps if the operator is worse than the
others. Here all had the same short queue, and all refused. In the last row, all proofs through the mirrors were served
too, at a p99 of 0.6 to 0.8 s. No run on real processes has shown the gain of early refusals on a saturated operator.
