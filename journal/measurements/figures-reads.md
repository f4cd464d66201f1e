# Read, query and import performance

Unless stated otherwise, four operators ran over loopback on one 32-core AMD EPYC virtual machine
that other jobs kept busy. All files were in the page cache; an operator with 40 GB of terms adds a
disk read of about 32 KB to most proofs. A range covers three runs, and every checkpoint and proof
was verified. The reads beside writes were recorded with commit `d213b6f`, the time of Python with `875b1f1`, and the
other figures with release 0.1.0.

## Reads beside writes

Two operators have 2 cores each, which other jobs also used (load average 50 to 85). The
[read budget](../../docs/http-api.md#read-budget) follows idle time, so the verified rates vary with those jobs.
Rates are for one operator: 1,500 checkpoints and 900 proofs a second are its share of the target among
100. Calls over loopback are cheap, so these figures do not show that 100 machines reach the target.

    start=$(( ($(date +%s) + 20) * 1000 ))
    vidalia-testbed run --directory net --operators 2 --receipts 4000000 --accounts 200000 --terms-bytes 16 \
      --cores-per-operator 2 --rate 30000 --seconds 12 --start-unix-ms $start --report writes.json &
    until [ -f net/registry.json ]; do sleep 1; done
    taskset -c 4-7 vidalia-testbed read --registry net/registry.json --checkpoint-rate 3000 --proof-rate 1800 \
      --connections 3000 --seconds 14 --start-unix-ms $start --report reads.json

| Offered as single calls | The target (1 run) | The target, `--live` (3 runs) | Ten times the target (1 run) |
|---|---|---|---|
| Calls that were verified | all | 75 to 100% | 6% |
| Cores in use | 0.74 | 0.76 to 0.83 | 0.76 |
| Acknowledgment, p99 | 697 ms | 433 to 522 ms | 456 ms |
| Submit to proof, p99 | 2.48 s | 2.47 to 2.80 s | 2.37 s |
| Cold job, p99 | 2.46 s | 2.43 to 2.52 s | 2.27 s |

A fourth `--live` run took **11 s** from submit to proof, while an unrelated benchmark on the machine also stalled.

On 32 idle cores, four such operators took 30,000 writes a second while four mirrors served 50,000 block proofs a second
(`read --block recent`), ten times their share of the target. The p99 of the acknowledgment was 408 to 412 ms, against
400 to 412 ms without those reads.

## Mirror

One mirror on 2 cores, with 1 million receipts, beside 100 writes/s:

    taskset -c 8-9 vidalia mirror --registry net/registry.json --listen-address 127.0.0.1:7100 \
      --requests-per-second-per-address 0 &
    vidalia-testbed read --registry net/registry.json --url http://127.0.0.1:7100 --seconds 4 \
      --checkpoint-rate 60000 --report reads.json    # or --proof-rate 10000

| Offered | Verified per second | p99 | Cores in use |
|---|---|---|---|
| 60,000 checkpoints/s, near the generator's limit | 59,100 to 59,900 | 135 to 233 ms | 1.5 to 1.6 |
| 10,000 proofs/s with skewed ids | 7,900 to 8,500; the rest were refused | 507 to 794 ms | 1.4 |

A mirror takes all checkpoint reads off the operators. It saves them a proof only when the same one
is requested again within a period.

## Block proofs through a mirror

One mirror, 4 million receipts with 64 bytes of terms, and 2,000 writes/s, with commit `b35f5df3` at a load average of 42 to 66. Among 100 operators,
125,000 proofs a second are 1,250 for each; here each serves 10 and 25 times that. At a load average of 100, the machine
[did not hold the higher rate](../decisions/block-proofs.md#mirrors).

    vidalia-testbed read --registry net/registry.json --url http://127.0.0.1:7100 --seconds 6 --report reads.json \
      --block nonce --batch-size 256 --distribution uniform --connections 8000 --proof-rate 125000

| Proofs a second, all verified | p99, ms | Acknowledgment p99, ms |
|---|---|---|
| none | | 278; 287; 284 |
| 50,000 | 492; 378; 335 | 381; 300; 294 |
| 125,000 | 825; 586; 328 | 469; 376; 279 |

A proof costs an operator 32 to 36 us, and the mirror 8 to 10 us, or about 110 us as a single call in JSON.

## Queries

With 32-byte terms and 40 receipts for each account, after 450,000 writes. Each run gives the median
of 200 calls.

    vidalia devnet --directory net --receipts 80000000 --accounts 2000000 --terms-bytes 32 \
      --parameter snapshot_interval_periods=100000 &
    vidalia-testbed load --registry net/registry.json --rate 30000 --seconds 15 --report report.json
    cargo run --release -p vidalia-client --example query_timings net/registry.json

| Query | 1 million receipts | 80 million |
|---|---|---|
| Holdings, 33 to 40 receipts | 0.18 to 0.20 ms | 0.19 to 0.20 ms |
| An operator's first holdings query, one run | 0.35 ms | 0.31 ms |
| 100 receipts of a site | 0.27 to 0.28 ms | 0.25 to 0.26 ms |
| 256 verified proofs by serial | 4.3 to 4.5 ms | 5.2 to 5.3 ms |
| Verified totals of a site | 0.92 to 0.93 ms | 0.90 to 0.91 ms |
| 1,000 changes of the feed | 1.2 ms | 1.1 to 1.2 ms |
| An account's changes | 3.1 to 3.3 ms for about 24 | 0.27 to 0.30 ms for 0 or 1 |
| A receipt's 1 to 2 changes | 0.57 to 0.60 ms | 0.45 to 0.47 ms |
| A request's result from history | 0.54 to 0.55 ms | 0.51 to 0.53 ms |
| Peak memory of the queried operator, without snapshots | 0.24 GB | 4.2 GB |

The first page of a listing without a period also waits about 0.6 s, and a checkpoint proof up to 2 s, so that it sees every
acknowledged write. After a start, an operator builds its holdings index beside signing, in about
5 s at 80 million receipts. A holdings query waits up to 4 s for that and then gets `not_ready`.

## Import and export

On the same devnets, into a new site ([`add-site`](../../docs/consortium.md#proposals)), with
`time vidalia import book.csv --registry net/registry.json --key warehouse.key`:

| 100,000 rows | 1 million receipts | 80 million |
|---|---|---|
| `import` | 6.7 to 7.4 s | 6.5 to 7.6 s |
| `export`, one run | 2.9 s | 2.8 s |

The first import with a key file also verifies every receipt that its site already has.

`scripts/measure-clerks --binary target/release/vidalia --retired 0 800000 3200000` times a site with 500,000 active
receipts, on four operators over loopback. The 32 cores had a load average of 45 to 125.

| Retired receipts | 0 | 3.2 million |
|---|---|---|
| `export`, two runs | 11.3, 12.3 s | 21.2, 10.9 s |
| A new clerk's first `issue` | 0.3 to 0.4 s | 0.4 to 0.7 s |
| Slowest of 150 tickets of five clerks who do not pause (the first column with generated receipts) | 1.9 s | 1.8 s |

A site issues one ticket for each acknowledgment, so the last row grows with the network's latency.

## Verification in the packages

Median time to verify one proof among 80 million receipts, on one core of the same kind of machine:

| Package | BLS library | New checkpoint | Same checkpoint again |
|---|---|---|---|
| JavaScript, Node.js 20 | `@noble/curves` 2.5 | 34 ms; 255 ms on the first call | 0.6 ms |
| Python 3.11 | `py-arkworks-bls12381` 0.5 | 2.6 ms | no pairing; not timed |

## Load generator

    vidalia-testbed read --registry FILE --checkpoint-rate N --proof-rate N --seconds S --report FILE
      [--url URL]... [--batch-size N] [--distribution skewed|uniform] [--seed K] [--start-unix-ms MS]
      [--connections N] [--live | --block nonce|recent] [--timeout-ms MS]

It sends each call on schedule to a random operator, or to a random `--url` such as a mirror, and
never retries. Rates are totals over those servers. Run `vidalia-testbed load` beside it for writes.
Each of the `--connections` to a server (default 2,048) stands for one verifier. A call waits up to
`--timeout-ms` (7,000) for a free one, and as long for its answer. With `--live`, a proof waits for the
next checkpoint, as in the clients. `--block` reads block proofs, with a new nonce for each call or of a block that is at most 2 s old,
which needs writes. For 300,000 verifiers of 100 operators, run 20 generators with
`--checkpoint-rate 7500 --proof-rate 4500 --connections 150`, and `combine` their reports.

The exit status is 1 if an answer is invalid or stale. The report has, for `checkpoints` and for
`proofs`:

| Field | Meaning |
|---|---|
| `requested_count` | The sum of `verified_count`, `refused_count` (429), `timeout_count`, `unsent_count` (no free connection), `failed_count` and `invalid_count` |
| `verified_per_second` | Over the time until the last call ended |
| `latency_ms`, `refusal_ms` | Percentiles from the scheduled time; `latency_ms` includes timeouts |
