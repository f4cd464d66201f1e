# Cold jobs over HTTPS

**Problem.** One run of `vidalia-testbed https` at 250 jobs a second collapsed, the page took 3.5 s with a third
frozen, and a job cost 6 to 10 ms of CPU time. The targets are 3 s and 5 ms.

All runs shared one 32-core machine with other work. Pairs of figures are healthy / 33 frozen.

## The collapse

The run changed its leader six times in 10 s and had not finished after 31 s. It recorded no scheduler statistics, so
these runs of `--client rust --rate 250 --jobs 1500` sampled `schedstat` and the benchmark's descriptors.

| Conditions | Load average | Operators' run-queue delay ÷ CPU time | Leader changes | Peak descriptors | p99, s |
|---|---|---|---|---|---|
| All cores | 41 | 0.4 | 0 | 1,967 | 2.51 / 2.54 |
| All cores | 32 | 0.2 | 0 | 1,874 | 2.51 / 2.51 |
| All cores | 23 | 0.1 | 0 | 1,936 | 2.50 / 2.51 |
| 8 shared cores | 115 | 4.9 | 0 | 1,864 | 2.83 / 2.70 |
| 8 shared cores | 131 | 12 | 1 | 10,186 | 3.44 / 5.28 |
| 8 shared cores | 78 | 28 | 1 | 19,985 | `EMFILE` |
| 2 shared cores | 103 | 14 | 0 | 19,999 | `EMFILE` |
| 4 shared cores, 24 busy loops for 12 s | 110 | 31 | 2 | 20,000 | `EMFILE` |
| 4 shared cores | 128 | 65 | 10 | 20,000 | `EMFILE` |
| All cores; for 12 s, two random operators stopped for 1.2 s at a time | 99 | 6.4 | 14 | not sampled during the stops | 6.24 / 2.68 |

Three further runs did not start, because their port was in use.

- Without injected stops, leaders changed only under CPU starvation. After 14 forced changes, no job had failed and the next
  phase had normal latency.
- The first guess was that operator 0 had halted, because its proxy logged no call in the last 12 s. But in that time nearly
  all new connections came in two ascending sequences of source ports, which indicates two destinations among 100, and they got
  their proofs in the next period. A relay's listener ends at its first `EMFILE`, and the benchmark reported that only after
  the last job. Both 4-core runs end with such sequences too. The benchmark now ends at the first listener failure.
- So starvation, followed by the benchmark's descriptor limit, explains the run, by inference. Operator 0 also missed a
  checkpoint share near the end, and its log does not say why.
- **Not fixed:** clients amplify a stall. Each new client has its own hedge budget, and jobs opened 16 connections instead of
  3 while operators were stopped. The proxies' CPU time for a job rose from about 3.5 to 7.7 ms.

## The page

Resource timings showed the cause. The page reads a checkpoint when it loads, so a proof that began before the response
did not count as a first read. It went to one random operator, and a frozen one was replaced 500 ms after the period ended.

Such a read now waits for the first response and uses that connection. The first version waited until the end of the period.
That would put the handshakes of concurrent proofs after it, so the wait now ends one head timeout earlier.
The existing failover vectors did not change.

| Slowest job, s; the variants ran at the same time | Load average | Before | After | From the click: before | after |
|---|---|---|---|---|---|
| 30 jobs, first version | 131 | 3.13 / 3.52 | 3.20 / 3.43 | | |
| 60 jobs | 66 | 3.06 / 3.56 | 3.14 / 3.09 | 2.83 / 3.17 | 2.80 / 2.87 |
| 60 jobs | 68 | 3.27 / 3.73 | 3.11 / 3.19 | 2.83 / 3.35 | 2.82 / 2.85 |
| 60 jobs | 20 | 2.94 / 3.38 | 2.87 / 2.95 | 2.75 / 3.21 | 2.67 / 2.79 |

The rest is 0.18 to 0.30 s on average to load the page, up to 2.5 s for the period, and about 0.3 s for its signature, the
response and the site proof. One batch proof in place of both proofs gave 3.12 / 3.07 s beside the third run. It was not kept:
the gain is near the noise, and it changes the format of the saved file.

**Not fixed:** occasionally a live read hedged every 500 ms for a whole period, with up to 16 calls. Probably the call's
transit time crossed a period boundary, so that operators waited for one period more than the client expected.

## Delayed second and third connections

A prototype asked one or two operators and shortened the first call's head timeout. Its hedge opens two more connections.
A healthy first response takes 240 ms in Rust and 320 ms in Python. Each column's variants ran at the same time, at 10 jobs a
second. A cell has the p99 in seconds, then the CPU time of a job in milliseconds.

| Rust, 400 jobs | Load average 67 | 59 | 23 |
|---|---|---|---|
| **Three at once** | 2.52 / 2.55; 6.7 / 4.7 | 2.56 / 2.56; 5.6 / 5.1 | 2.52 / 2.62; 6.4 / 4.7 |
| One, hedge at 200 ms | 2.53 / 2.67; 5.2 / 4.3 | 2.58 / 2.73; 4.8 / 4.5 | 2.52 / 2.75; 4.9 / 4.1 |
| One, hedge at 280 ms | 2.53 / 2.88; 3.7 / 3.8 | 2.64 / 3.21; 3.2 / 3.5 | 2.54 / 2.81; 3.3 / 3.4 |
| Two, hedge at 280 ms | 2.54 / 2.67; 5.2 / 4.2 | 2.59 / 2.77; 4.9 / 4.6 | 2.52 / 2.61; 5.0 / 4.0 |
| Three; nginx without cache and access log | 2.52 / 2.97; 5.3 / 4.1 | 2.57 / 2.65; 5.5 / 5.0 | |
| Three; nginx with only P-256 key exchange | 2.60 / 2.70; 8.9 / 6.4 | 2.68 / 2.81; 6.5 / 5.8 | |

| Python | 300 jobs, load average 140 | 400 jobs, load average 20 |
|---|---|---|
| **Three at once** | 10.9 / 3.07; 10.6 / 5.2 | 2.64 / 2.70; 7.2 / 5.3 |
| One, hedge at 150 ms | 7.7 / 3.52; 9.7 / 5.2 | |
| One, hedge at 280 ms | | 2.63 / 3.09; 7.2 / 5.1 |
| One, hedge at 380 ms | 8.2 / 3.46; 8.9 / 4.1 | 2.62 / 2.99; 3.7 / 3.9 |
| Two, hedge at 380 ms | 10.7 / 3.16; 10.6 / 4.7 | 2.62 / 2.71; 5.5 / 4.5 |

Nothing was kept, so **the 5 ms target is still missed** at 10 jobs a second. A delay saves whole handshakes only if it exceeds
the first response time, which depends on the round trip and the TLS library, and a third of the jobs then pay it when
a third of the operators is frozen. One call with a hedge at 380 ms met both targets once, by 12 ms, and 100 machines add about
0.3 s. Two calls with a delayed hedge come closest: about 20% less CPU time for at most 0.2 s, but still 4.9 to 5.5 ms.
JavaScript and other certificate types were not tried.

The cost also depends on the rate. In the three runs on all cores at 250 jobs a second, the unchanged policy cost 4.5 / 3.7,
4.8 / 3.8 and 4.3 / 3.4 ms.

## The first job of a JavaScript process

The slowest jobs of a trace were the first of each worker, so the committee proof, which the job does not read, was not the cause. The curve library builds tables at their first use:
the Ed25519 base table before the first call, and the Frobenius coefficients in the first pairing. Three runs of a new process each, alternately, with emulated delays and at a load average near 150:

| ms | Before | After | Change |
|---|---|---|---|
| Loading the account key | 65, 60, 55 | 2, 7, 3 | Node.js derives the public key. |
| From the checkpoint to the submission | 197, 224, 159 | 73, 71, 85 | Timers build the tables while the handshakes are open. |
| Whole job | 1,021, 1,083, 1,002 | 849, 795, 848 | |

A later job takes about 0.7 s: four round trips to the first response with this machine's TLS settings, one for the checkpoint that confirms the clock, one and a commit for the write, and two pairings
of about 40 ms. Three frozen operators add 0.5 s.

**Not fixed:** two thirds of a job's CPU time are `BigInt` arithmetic of the curve. A WebAssembly pairing was not tried. When workers get no core, handshakes exceed the head timeout, and their hedges
cost more CPU time: up to 36 connections a job, and [failures](figures-https.md#release-030-beside-020) at a load average of 320.
