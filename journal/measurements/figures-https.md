# Cold jobs over HTTPS

A [cold job](../../docs/testbed.md#cold-jobs) is what a phone does: a new client reads a receipt's version,
transfers it, and verifies the acknowledgment and a block proof. The targets are a p99 of 1.5 s, also with a
third of the operators frozen, and 5 ms of CPU time for one job in the operators and their proxies.

## Method

```sh
source scripts/prerequisites && install_npm_packages && install_python_packages
npm run --prefix packages/javascript prepack
PYTHONPATH=packages/python/src vidalia-testbed https --directory /tmp/https --report report.json \
    --client rust --client cli --client 'node packages/benchmarks/cold_jobs.mjs' \
    --client 'python packages/benchmarks/cold_jobs.py' --jobs 200
```

The command needs Linux, `nginx` and `openssl`. It starts four operators, each behind an nginx with
[`deploy/nginx.conf`](../../deploy/nginx.conf), two workers and a P-256 certificate. Its exit status is 1
if a job fails.

| Option | Default | Meaning |
|---|---|---|
| `--addresses N` | 100 | Operator URLs that clients see. Each relays to one of the proxies. A frozen one accepts connections and sends nothing. |
| `--round-trip-ms MS` | 80 | Added by each relay, also to the TCP handshake. |
| `--jobs N`, `--rate N` | 500, 10 a second | For each client, healthy and again with a third frozen. Latency runs from the scheduled time. |
| `--client COMMAND` | `rust`, `cli` | `cli` runs `vidalia transfer --block-proof`. Any other value starts a worker. |
| `--workers N` | 8 | Worker processes. |

A worker gets a registry file as its last argument and prints `ready`. For each input line
`{"id", "account", "seed", "receipt", "to"}` it starts a job at once, and prints `{"id", "error"}` at its end.

The operators' CPU time is that of their `http` and `read` threads, less their idle use. It leaves out the
replication of the transfer, which costs each operator about 20 us whichever client sent it. The operators
have no delay between them and none is really frozen, so add about 0.3 s for
[100 machines](figures-cluster.md), and more for a change of leader.

The page cannot write. Its job loads the page in a new Chromium profile and checks a receipt. In `packages`, use
`--client 'npx tsx web/test/cold-jobs.ts' --jobs 60 --rate 1 --workers 3`.

## Results

Debian's nginx 1.22 on one 32-core AMD EPYC virtual machine that other jobs kept busy (load average 43
to 117), with commit `b35f5df3`. Every run is listed, and no job failed. **Bold** ones miss their target.

| Client | Jobs | p99, healthy, s | p99, 33 frozen, s | CPU time of a job, healthy, ms | 33 frozen, ms |
|---|---|---|---|---|---|
| Rust | 200, 10 a second | 0.70; 0.70; 0.70 | 1.16; 1.13; 1.14 | **5.5; 5.7; 6.2** | 4.6; 4.5; 5.0 |
| Command line | 150, 120, 120; 5 a second | 0.78; 0.78; 0.72 | 1.18; 0.73; 1.17 | **5.8; 5.5; 6.6** | **5.1**; 4.4; **6.1** |
| Python | the same | 0.93; 0.82; 0.81 | 1.39; 1.25; 0.82 | **6.5; 6.6; 6.3** | **5.4; 5.7**; 4.8 |
| JavaScript | the same | 1.37; 1.11; 1.28 | **1.75**; 1.42; **1.51** | **6.8; 6.3; 7.8** | **5.5; 5.1; 6.1** |

In their first run, Python and JavaScript read the proof after the acknowledgment, in one more round trip. The page has no figure with block proofs.

About 70% of the CPU time is in nginx. It makes three TLS handshakes for a job, because a new client
[asks three operators](../../docs/protocol/clients.md#failover). All three are frozen in 3.4% of the jobs, which then take 0.5 s longer. This machine's OpenSSL
configuration makes Python and Node.js offer P-384 first, which costs each of their handshakes a round trip.

## Release 0.3.0 beside 0.2.0

The JavaScript client now [builds its tables during the handshakes](cold-jobs.md#the-first-job-of-a-javascript-process). All runs had 10 jobs a second, 150 jobs with 0.3.0
and 100 with 0.2.0 (`d3630c21`), whose job ends with a checkpoint proof and opens 36 or more connections instead of 3. The machine had no idle core, and a JavaScript job needs 100 to 170 ms of CPU time,
so most of its runs measure that shortage. Each cell has the p99 in seconds, healthy / 33 frozen.

| Release | Load average at the start, at the end | Rust | Command line | Python | JavaScript |
|---|---|---|---|---|---|
| 0.3.0 | 64, 96 | 0.61 / 1.09 | 0.68 / 1.09 | 0.78 / 1.25 | **2.00 / 10.5** |
| 0.2.0 | 101, 160 | 2.89 / 3.58 | 3.01 / 4.23 | 10.9 / 10.9 | 28.4 / 18.9 |
| 0.3.0 | 148, 114 | 0.66 / 1.09 | 0.69 / 1.09 | 0.78 / 1.25 | **2.15 / 2.15** |
| 0.2.0 | 105, 159 | 2.83 / 3.29 | 2.84 / 3.39 | 3.45 / 5.22 | 5.79 / 11.5 |
| 0.3.0 | 158, 322 | **3.39 / 1.64** | **1.51** / 1.11 | 1.35 / 1.36 | **23.6 / 42.9**, and 29 frozen jobs failed |
| 0.2.0 | 322, 212 | 2.84 / 3.74 | 3.54 / 6.14 | 4.46 / 6.90 | 11.2 / 11.7 |
| 0.3.0 | 237, 153, falling | 0.60 / 1.04 | 0.67 / 1.07 | 0.72 / 1.19 | 0.81 / 1.20 |

JavaScript alone then took 0.99 / 1.32 s at a load average of 43, and 1.09 / 1.36 s at 53 to 65.

JavaScript alone, 120 jobs at 5 a second, alternately, at a load average of 62 to 149:

| Tables | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| At their first use | 1.08 / 1.30 | 1.17 / **2.54** | 0.93 / 1.32 |
| During the handshakes | 1.06 / 1.32 | 1.35 / **3.11** | 0.87 / 1.22 |

The load hides the difference here. Both second runs were at a load average above 125.

## Release 0.3.0 with idle cores

Commit 34117b76 on 22 cores, beside fault schedules on ten others; 150 jobs at 10 a second, and none failed. Each cell has the p99 in seconds, healthy / 33 frozen. The operators have no delay between them,
so on 100 machines JavaScript would be at about 1.5 s with a third frozen; that is an extrapolation.

| Run | Rust | Command line | Python | JavaScript |
|---|---|---|---|---|
| 1 | 0.59 / 1.07 | 0.61 / 1.07 | 0.72 / 1.13 | 0.86 / 1.22 |
| 2 | 0.79 / 1.03 | 0.60 / 1.06 | 0.69 / 1.13 | 0.78 / 1.23 |
| 3 | 0.60 / 1.06 | 0.61 / 1.03 | 0.69 / 1.17 | 0.75 / 1.15 |
