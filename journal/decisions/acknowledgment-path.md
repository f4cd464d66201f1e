# The path of an acknowledgment

All figures are from unoptimized development builds (level 1, cryptography at level 3) on a shared 32-core
machine with a load average of 35 to 85. Nothing here was measured end to end or on several machines.

## Who combines block signatures

In 0.1.0 the leader or its delegate combined, and three signatures over 600 ms late replaced the leader. On
saturated machines that replaced honest leaders every 1 to 2 s, and each view change added backlog.

`signing_benchmark` runs 100 signers for 6 s of virtual time with a round trip of 40 ms. Latency and message
counts are deterministic. Each cell has the longest latency, the messages a second of one operator, and its CPU
time from one run; the second to fourth variants ran at the same time.

| Variant | Healthy | Combiner and 32 silent | 33 silent, one 1 s late |
|---|---|---|---|
| The leader combines and is not replaced | 40 ms, 69 | 480 ms, 1,148 | not run |
| Shares go to all peers | 20 ms, 1,040, 57 ms/s | 20 ms, 1,040, 64 ms/s | 1,020 ms, 1,634, 67 ms/s |
| A rotating combiner | 40 ms, 69, 16 ms/s | 400 ms, 184, 24 ms/s | 1,040 ms, 1,366, 25 ms/s |
| The same; repeated requests go only to members that owe a share | 40 ms, 69, 16 ms/s | 400 ms, 184, 25 ms/s | 1,040 ms, 1,347, 22 ms/s |
| **A rotating combiner; requests for blocks every 300 ms, not 150** | 40 ms, 69 | 460 ms, 136 | 1,040 ms, 885 |

- Shares to all peers saves one message delay, for 15 times the messages and 4% of a core before sockets. Headroom
  decides most collapses, so it lost. It was a four-line experiment and was not committed.
- Narrowing repeated requests was a wrong guess: every message also names a new block, which all members owe.
- A term starts on a quorum of requests, and `f + 1` only make a member repeat one. If `f + 1` sufficed, faulty
  members could lead one honest member many terms ahead of the others.
- Lateness is measured by the combiner's delivery, not by holding the signature. Otherwise the fallback, which
  starts at 300 ms, would hide a dead combiner for ever.
- The cost: the delegate was the sender of the median share and so near the center, and the combiner is random.
  Between distant regions that can add an estimated 30 ms. A combiner that delivers just under 400 ms keeps its term.

## Lateness must not cause traffic

On 100 machines a packet cost 80 us, and late signatures made every operator broadcast requests and terms, which made
everything later. The newest checkpoint was also requested from all peers every 400 ms without backoff.

| Variant | Healthy | Combiner and 32 silent | 33 silent, one 1 s late |
|---|---|---|---|
| Every waiting operator asks all peers | 40 ms, 69 | 460 ms, 136 | 1,040 ms, 885 |
| **One collector in each 100 ms asks all, the others ask 3** | 40 ms, 69 | 300 ms, 88 | 1,040 ms, 103 |

A collector's signature is also the evidence against a combiner: if no collector gets a quorum of shares, no
other combiner would. Rejected on paper:

- Two combiners for each block and no terms. It doubles the healthy traffic, both are faulty for 11% of the blocks,
  and every member has to find the forgers. Certificates do not name members that vote and withhold shares.
- Sending the share to further combiners after each timeout. A slow quorum then activates all of them.
- Fixed standby collectors. An adversary that knows them takes them too.

The costs: each silent collector in a row adds 100 ms. We expected at most the former 460 ms, but a committee of 31
with three in a row took 560 ms, until the combiner was replaced. A faulty combiner that only relays the collectors'
signatures keeps its term, as one that delivered just under 400 ms did before; blocks then take 260 to 360 ms, plus 100 ms
for each silent collector.

Version reports were 50 messages a second for ever. They are now about 3, and a member counts as connected for 40 s, not 6 s.

## Waiting clients

Each block signature woke every waiting handler, and each had a 150 ms timer. One task now looks up all awaited
requests and wakes a handler only with its acknowledgment. With 4,000 long polls at an idle operator of four, the
HTTP threads used 130, 122 and 124 ms of CPU time a second before, and 6.2, 7.7 and 7.1 after, in alternating runs.
That task and admission still take the read lock of the result window, which execution holds for part of each block.

## Bytes

The acknowledgments of a batch repeat the block, its signature and most of the path. A shared-path format would
need a parser in every client. gzip needs none: 32 binary acknowledgments of one block shrank from 14,724 to 3,824
bytes. Only the operator that a client asks pays for it. In an optimized build, on synthetic acknowledgments with paths of 12:

| Results | 2 | 4 | 8 | 32 | 256 |
|---|---|---|---|---|---|
| Bytes saved | 530 | 1,640 | 3,970 | 17,700 | 145,600 |
| Median time, us | 20 | 24 | 28 | 54 | 434 |

The reference machines' tunnel spends an estimated 40 us on a packet of 1,500 bytes, so gzip pays from 4 results on, as before.

## CPU time of the HTTP threads

Release build, four operators with 300 requests/s each, shared machine, one run each. Idle work is included.

| Requests in a call | us for a request | Signatures | Kernel | hyper, axum, tokio | gzip |
|---|---|---|---|---|---|
| 1.8 | 237 | 26% | 16% | 27% | 0% |
| 7 | 106 | 49% | 11% | 15% | 3% |

That is about 330 us for a call, with no function outside signatures above 1.5%; each call probably runs with cold caches. The
guess that gzip was the cost was wrong. The cost follows the number of calls, not of transfers, and was not reduced.

Under twice the ordering rate, the same threads spent over half of their time on signatures, including those of requests that a
signer's rate then refused. Admission now refuses first. A call that is refused as a whole is charged to the read budget, which paces
retries; its effect on the committed rate was not measured.

## Fewer calls

A second profile, at 700 requests/s for each operator, gave 30 ms/s with calls every 25 ms and 106 ms/s with calls every 2 ms: about
170 us for a further call. It is flat: the kernel has 37%, signatures 19%, hyper, axum and tokio about 15%, and gzip 1%. A call makes five
system calls. At 10,000 requests/s in full pages, a request costs 23 us. Rejected on paper:

- Sending the head with the body saves one packet of five, because the request then needs its own TCP acknowledgment, and clients
  lose their evidence that the operator is alive.
- HTTP/2 would share packets, but only for clients with many calls to one operator, and one lost packet would stall them all.

The Rust client now lets small submissions share a call, only while acknowledgments are slow. Four operators with
`round_interval_ms=400`, 2,800 transfers/s for 8 s, alternating runs of 1e368ea and 4391cc8:

| | Calls | Acknowledgment, p99, ms |
|---|---|---|
| Before | 1,442; 1,441; 1,430 | 1,064; 1,055; 1,039 |
| After | 920; 928; 1,103 | 1,166; 1,118; 1,045 |

With slower acknowledgments the limit is a quarter of the driver's calls. Under saturation the driver is thus a milder load than in
0.1.0. Transient refusals no longer wait for the read budget: they waited up to 4 s, and kept a burst from moving elsewhere.
