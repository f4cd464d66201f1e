# Block proofs

## Problem

Submit to proof took 2.62 s at p99 on 100 machines, and 2 s of that was the wait for the next checkpoint. Every block with
results already had a group signature over its state root, for its acknowledgments. The rules are in
[verification.md](../../docs/protocol/verification.md#block-proof).

## Format

| Question | Choice | Alternative, and why not |
|---|---|---|
| One or many receipts | The pages of a batch proof under a block digest | A second layout for one receipt doubles the work of four verifiers. |
| Nonce tree | A node hashes its children in ascending order | RFC 9162 paths need an index and a size for each nested tree. A verifier only needs to know that the root depends on its nonce, so sorted pairs suffice, and nesting is concatenation. |
| The nonce in the file | Absent | A verifier could read it from there, and would then accept every replay. |
| Known block | Height and timestamp | Heights repeat after a declared loss. With a slow clock, a lost block passes a bound on the height and the age. |
| Unknown receipt | Omitted, and proved by the tree's size | A refusal needs `f + 1` signatures and so the committee, and one reader's bad id would fail a mirror's whole call. |

A nonce is ordered as an ordinary request that execution rejects, so protocol versions 1 to 3 order it too, and feeds,
titles and deployed verifiers see nothing new. Its key is drawn for each process. Its expiry is the last executed timestamp plus 60 s: that
needs no clock, and is the first expiry that a restart with excluded periods admits again.

## Serving

A read copies its paths from the current tree, which *pins* it, and then waits for that block's signature.

| Where to pin | Result |
|---|---|
| In the HTTP task, with a retry | Not built. A job executes up to four blocks, so a nonce can miss its block again and again. |
| At the end of the execution job | Not built. It delays the block's share by 1.2 to 1.5 us for each receipt. |
| In a job of its own after the block, or before the next block of the same job | Chosen. It normally runs while the execution thread is idle. A pass takes at most 4,096 receipts. |

A read whose block has executed pins at once if the lock is free. Terms and sites are proved between the pin and the signature. At first they
were proved after the signature, which tends to arrive while the next block holds the lock. The gain of that change was not measured.

The core signs the root just before its lane cuts a batch. A timer in the HTTP layer would add half its interval to each read.

**Proofs under the last signed block.** A read that arrived after the next block had executed waited for that block's signature, and on 100
machines that was the usual case.

| Option | Result |
|---|---|
| Send the read by request id, before the acknowledgment | Not built. It hides the whole round trip, but a bank that is told a height could not use it. |
| Pin every receipt that a block changes | Not built. 1.2 to 1.5 us for each write at every operator, and it fails for a read that adds an unchanged receipt. |
| Recompute the old nodes from the old records | Not built. A path's upper siblings cover most changes, so that repeats the hashing of the block. |
| Copy the nodes that a commit overwrites, for four commits | Chosen. It runs only for 100 blocks after a read by height, so an operator without readers pays nothing. |

An earlier block is used only if it is at most 1.5 s old, because an older one would soon fail the client's rule, and cost it a nonce.
[slow-operators.md](slow-operators.md) has the figures, together with the client's choice of an operator.

## Mirrors

Four operators, 4 million receipts with 64 bytes of terms, 2,000 writes a second, one mirror and the generators, all on one 32-core machine
that other jobs overloaded. Each run has 6 s of uniform reads by nonce in calls of 256 receipts. Among 100 operators, 125,000 proofs a second are 1,250 for each,
which is the second row.

| Proofs a second | Load average | Verified | Read p99, ms | Acknowledgment p99, ms |
|---|---|---|---|---|
| 0 | 35 to 111 | | | 292, 269, 292, 281, 281, 278, 287, 284 |
| 5,000 | 89 to 107 | all | 304, 310, 304 | 286, 289, 292 |
| 30,000 | 45 | all | 324 | 288 |
| 50,000 | 48 to 57 | all | 492, 378, 335 | 381, 300, 294 |
| 50,000 | 87 to 115 | all | 475, 534, 596 | 360, 382, 409 |
| 125,000 | 38 to 66 | all | 560, 825, 586, 328 | 406, 469, 376, 279 |
| 125,000 | 97 to 122 | 72%, all, 76% | 6,649, 6,125, 7,003 | 651, 1,537, 991 |

By height, 125,000 a second had a p99 of 1,543 ms at load 39, and lost 21 and 24% at load 118. In calls of 16 receipts, the mirror used 24 us a proof,
and the machine held only 72,500 a second at load 65. The delay of writes follows the machine's load, so these runs cannot show that it is zero.

| CPU time of a proof | Measured | Hashing alone, at 40 ns for each SHA-256 block |
|---|---|---|
| Operator | 32 to 36 us, and 1.2 to 1.5 us of execution | 13 us, of which 10 are the 64 terms under one stored node |
| Mirror, calls of 256 | 8 to 10 us | 2.4 us |
| Mirror, single calls in JSON | 94 to 114 us | 5 us. The profile is flat: 29% kernel, 9% hashing, 6% hex strings. |

At its share, an operator thus spends 4% of a core, so the terms were left alone.

### A link that is too slow

On 100 machines, 111,360 of 2.5 million proofs failed with "the answer has no proof", all at two of six mirrors. With 80 million receipts a proof
has about 1.25 KB by calculation, so each mirror received 210 Mbit/s through a tunnel, beside a driver. We first blamed hedges. A proxy that limits a local mirror's
incoming link showed the same error, with few hedges: nothing limited the open reads, so all shared the link, and most timed out after using it.

Ten operators, 4 million receipts, 21,000 proofs a second for 15 s, which need 160 Mbit/s; one run each at a load average of 52 to 68:

| Link, Mbit/s | Mirror | Verified a second | Failed | Refused | p99, s |
|---|---|---|---|---|---|
| 150 | no window | 19,036 | 0 | 0 | 2.4 |
| 120 | no window | 7,451; 7,298 | 54% | 0 | 5.0 |
| 120 | window by throughput | 15,245 | 0 | 18% | 3.5 |
| 120, and 200,000 offered | the same | 14,445 | 0.3% | 91% | 5.0 |
| Unlimited, and 60,000 offered | the same | 58,584 | 0 | 0 | 0.82 |

Beside the tenfold load, the acknowledgment's p99 was 388 ms, against 378 ms. In the last row it was 541 ms, on a busier machine and with 6,000 proofs a second at each operator.
That the two real mirrors lacked bandwidth is an inference: their machines were not sampled.

With ten mirrors (8f9ce2fa), all 3,125,760 proofs of 125,000 a second verified, at a p99 of 1.6 to 2.1 s. The writes' block proofs took 730 ms at p99 on the worst driver, and their
acknowledgments 661 ms. No run without reads used those machines.

## A new client

With block proofs, a cold job over HTTPS still took 1.8 s at p99 with a third of the operators frozen, and 36 connections. Before its first
signature, a client asked `f + 1` operators for the time, and waited one or two timeouts for the frozen ones.

| Option | Handshakes | Remark |
|---|---|---|
| Ask 60 operators at once | 60 | Not built. It needs no timeout, but about 60 ms of proxy CPU time for one job. |
| Trust one `Date` | 3 | A faulty operator could confirm a fast clock, keep the request, and submit it hours later. |
| One verified checkpoint of the last 5 s | 3 | Chosen. Nobody can sign a future period, so it excludes a fast clock. |

An old checkpoint can still confirm a slow clock. The request has then expired before it is sent, and a write that names one version
can safely sign that version again. Other requests keep the measurement.

| Rust, three alternating runs of 200 jobs | p99, healthy, ms | p99, 33 frozen, ms | CPU time of a healthy job, ms |
|---|---|---|---|
| Measurement | 867, 922, 959 | 1,821, 1,904, 1,838 | 40, 33, 42 |
| Checkpoint | 701, 698, 696 | 1,159, 1,126, 1,144 | 5.5, 5.7, 6.2 |

The remaining 500 ms are the 3.4% of jobs whose first three operators are all frozen. The second row also prefers near operators, which
changes nothing there, because every relay has the same delay. That preference has only a test in simulated time.

## The committee proof

A first live *checkpoint* proof, listing or release downloaded 330 KB at 100 members. The leaf is hex and repeats the members
over more than gzip's window, so compression would only halve it. Version 4 adds a leaf with only keys and URLs, of about 14 KB in JSON.

As the last governance leaf it could be imitated in older versions, where a dealer chooses the bytes of other leaves. It is therefore leaf 1, and starts with the hash of leaf 0,
which has the hashes of all dealings. That hash is also the first one of its path, so the response needs no new field.
