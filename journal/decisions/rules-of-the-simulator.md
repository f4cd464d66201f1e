# What the simulator and the testbed draw and model

This describes the generators, load models and planted bugs during the development of release 0.3.0.

## Scenarios

A run starts from disk images taken after key generation, applies 3 to 16 s of load with faults, and
ends with a healthy phase. At most `f` operators are *faulty*: only they lie, lose disks or stay down,
and they may continue through the healthy phase. Any operator can suffer an outage.

| Who | Faults |
|---|---|
| Any operator | Kill, pause, partition, clock skew, slow jobs, loss, duplication and delay of messages |
| Any operator | Power loss with torn writes: at once, inside a job, or right after a vote or a share leaves. It loses its witness. In two runs of three, administrators confirm only `f + 1` members; otherwise all. |
| Faulty operators | Wiped or corrupt disks, old ones with the current, the old or no witness, bit flips while running, a log that replays to a wrong root |
| Faulty operators | Twins (two instances with one key), mutated or replayed messages, omission of message kinds |
| Faulty operators | Every peer-protocol kind of the fault file |
| The registry | Key generation, replacement of operators, a key refresh every 4 s |

Committees have 4 to 10 members in five regions, with round trips of up to 86 ms. Snapshots are taken
every 1 to 8 periods, so pruning and state sync occur within a run. One run in about 450 uses BLS.
The others use a linear scheme that is fast and insecure; Ed25519 and dealings are always real.

## Adversarial schedules

A schedule has up to six steps, each an event followed by a message policy. The faulty operators then
stop for good, and the honest ones must continue within 60 s, with no restart of those that run.

| Part | Choices |
|---|---|
| Committee | 4 to 7 members, which grow, shrink and are replaced; newcomers may have empty disks |
| Faulty operators | At most `f` of each committee, newcomers included, and any former member |
| Events | An outage; a restart of all honest members, either of which can be a reboot; wiped or restored data; a resharing; the upgrade of a registry that began at protocol version 1, 2 or 3, as about half do; a step of all clocks; 100 s of commits without signatures |
| Policy | Faulty operators send, delay or withhold each kind of message to each recipient, at once or from a view change or a final block on. The network may treat one honest recipient alike. Responses may have surplus, missing or substituted valid parts. |
| Last broadcast | In half of the runs, the faulty operators stop in a broadcast that reaches only some recipients |
| Beyond the fault limit | One run in ten ends by restoring the backups of most members, with or without their secrets and a reboot. The registry may then halt, but must not fork. One in five ends with one or two restarts after wiped disks, restored backups or future clocks, and must resume. |

At the end, every honest member signs, proposed changes are complete, honest former members hold no
share, every executed request has an acknowledgment, every period with a block was signed, and some member holds each signed checkpoint.
Schedules do not check promise 5. Two limits of the product are exempt:

- If all operators prune, signed checkpoints may vanish.
- An operator that knows no honest peer, current or former, is restarted with `peers.identity_files`.

## Clients

Clients run the production failover policy over a model of the HTTP API, with
response heads, refusals, long polls and connection resets. Half of the writes share a long-lived client,
and the others start a new one. A quarter are *pinned*: their client knows one honest operator, so
failover cannot hide a broken lane. A pinned write moves only if its operator leaves the committee, or
if it expires in a pruning registry and its operator has been down meanwhile and lacks the block.

Half of the unpinned writes get a block proof: with the acknowledgment, or by height at once or up to 6 s later. Other clients read by nonce.
In three seeds of five, the faulty operators drop each nonce, order another one, or replay old and lost blocks.

## Checks

| Property | Check |
|---|---|
| Promise 1 | Acknowledgments verify, never change, and equal an independent model of the ledger. No operator executes a block before a quorum has signed the votes that commit it. |
| Promise 2 | Honest operators report one digest per height, also after restarts. |
| Promise 3 | One checkpoint per period. |
| Promise 4 | Checkpoints verify under the first group key and carry the committed root. No share leaves before that root is final. Proofs equal the model. |
| Promise 5 | Every honest operator holds each checkpoint within 3 s of its period's end, except during an outage and for 10 s after it. |
| Freshness | No future period is signed. A proof has the requested period. A live proof includes every write that was acknowledged before its fetch. An operator that serves its latest state or proof has every write that was acknowledged 5.5 s earlier. An accepted block proof is of no lost block. With a nonce, it includes every write that was acknowledged before; without one, it includes its own write and is at most 2 s old. |
| Consistency | No honest operator sends conflicting votes or shares. |
| Durability | After a power loss, the log holds the last vote and share that were sent. |
| Recovery | Within 30 s of the last fault, every request is acknowledged, missed periods are signed, and each recovered operator signs and commits a request on its own lane. Without outages, every write and every read of a block proof ends within 5 s. |
| Operation | No panic, arithmetic overflow, fatal error or oversized message. |

## Mutations

`scripts/check-mutations [NAME...]` shows that the checks can fail. It builds one copy of the working
tree with all planted bugs, and enables one at a time. A seed or a test must then fail that passes
without the bug. The whole run takes about 50 minutes of CPU time, half of it for the build.

Each file in `scripts/mutations` describes one bug:

```toml
broken_property = "Consistency"
seed = 142

[[edits]]
file = "crates/consensus/src/safety.rs"
original = 'parent_round < state.lock.data.round'
replacement = 'false'
```

| Key | Meaning |
|---|---|
| `broken_property`, `simulate_options` | The property that `simulate`, with these options, must report as broken |
| `seed` | Tried before a search of 5,000 seeds. A change of the protocol changes every trace; `--record` stores the new seeds. |
| `test` | In place of the above: `PACKAGE --lib FILTER` or `PACKAGE --test NAME FILTER`. One of these tests must fail. |
| `original` | An expression, or statements that end with `;`. It must occur once in `file`, ignoring whitespace. |
| `replacement` | Code of the same type |

`--only-match`, which `scripts/lint` runs, checks in a second that every edit applies and can be parsed.

| Planted bug | Reported as |
|---|---|
| A quorum that is one too small; a commit on one certificate; duplicates that execute again | Promise 1 |
| Unordered iteration in execution | Promise 2 |
| A share on an uncommitted root; unchecked request signatures | Promise 4 |
| Complaints that are 3 s late | Promise 5 |
| Votes that ignore the lock; no record of the last signed block; a restart that excludes no periods | Consistency |
| A send before `fsync` | Durability |
| Catch-up that needs a certificate within one page, or serves only logged commits; no probe reply to newcomers; no connection to former members; no signature on old blocks; pruning right after a signing outage; nonces that are never ordered | Recovery |
| Answers without a recent block; a proof of an earlier period; following a clock step; a block proof with any nonce, height or age | Freshness |

Seeds forge no proposals or zero shares. The script therefore requires a named test to fail for
unsigned identities, stale proposals, a roster below four, a removed member's proposal and a refused
identity share, and also for counting newcomers' claims and for needing `f + 1` snapshot offers.
Where a mutation removes two rules that cover each other, each of them also has its own.

## Load tests

In a load test, work and bytes take simulated time, and clients offer 30,000 transfers a second in an open loop.

```sh
load=target/simulation/examples/load
$load --seed-count 3                       # every case with 25 operators: about 4 s of CPU a run
$load degraded --timeline-ms 500           # rate, latency, lag and views over time
$load scenario --seeds 201,9008 --stages   # the testbed's degraded scenarios, and where the time goes
$load standard --operator-count 100        # about 90 s of CPU and 4 GB
$load withheld-votes --fault faulty_lane/split_voters --cpu-millicores 900
$load stall --faulty-leader-count 6 --onset-ms 3800
```

A run reports the submit-to-proof and acknowledgment latencies, the committed rate, the longest gap between
commits, the checkpoint lag at the slowest honest operator, view changes, replaced honest leaders, unknown outcomes, calls per request,
and an honest operator's CPU time and traffic. A timeout counts as 22 s. The safety checks apply.

| Part | Model |
|---|---|
| Scale | A simulated request stands for `3,000 / n` real ones in CPU time, bytes and the ordering rate. Work that is done once for each peer costs as much as with 100 operators. |
| CPU | The node's threads share the machine equally, or on standard hardware by their priorities. Each signature that the replica really checks, each message, byte and result has a fixed cost, about 20 µs for a transfer in all. |
| Links | The node's send queues, receive windows, and a rate limit at both ends. Urgent messages take two connections. |
| Loss | A lost packet blocks its connection until a later packet or the timeout of 200 ms plus a round trip causes its retransmission. After a partition, connections resume or are dialed again. |
| Disk | A sync time, and a rate for batches. On standard hardware, syncs also wait behind the parts of one snapshot. |

| Hardware | CPU | Network | Cases |
|---|---|---|---|
| Reference | 2 cores | 1 Gbit/s | `healthy`, `frozen`, `slow`, `copies`, `partition`, `flood`, `stall`, `withheld-votes`, `slow-signer`, `subset-after-ban` |
| Saturated | 0.8 cores | 1 Gbit/s | `saturated`, `slow-saturated`, `overload`, `overload-frozen` |
| Degraded | 2 cores | 200 Mbit/s, 1% loss, 10 ms of jitter | `degraded`, `degraded-hot`, `degraded-compound`, `degraded-stall`, `degraded-banned`, `request-flood`, `response-flood` |
| Tunneled | 2 cores of unequal speed | 80 µs of CPU time for each packet | `tunneled`, `tunneled-frozen`, `tunneled-burst`, `tunneled-compound` |
| Standard | 2 cores of unequal speed, and one for packets; an eighth of the machines freeze for up to 500 ms | 1 Gbit/s for `standard`, otherwise as degraded | `standard`, `standard-loss`, `standard-frozen`, `scenario` |

`crates/simulator/src/load_test.rs` defines the cases. `crates/simulator/tests/load.rs` bounds ten of them
with 16 operators for each of three seeds, and `scripts/check-mutations` requires each of these removals to fail its test:

| Removed | Collapse |
|---|---|
| The second control connection | Rounds wait for retransmissions |
| The limit of a backlog by the pace of its link | A busy operator's votes wait behind its batches |
| Deadlines that follow measured delays | Honest leaders are replaced on saturated machines |
| The single verification of copies | Copies use up the CPU |
| Every complaint except that about silence | A slow leader stays |
| Limits that follow the measured capacity | Periods are late on saturated machines, in `late_periods.rs` |
| The growth of the capacity beyond a hundredth of the ordering rate | The rate collapses under overload |
| Half of the window | The backlog of a partition drains slowly |

Costs are constants, so a load test shows the effect of a protocol change, and not that of faster code.
It has no congestion window or proof reads, and byte limits that do not derive from the
ordering rate never bind. With fewer than 100 operators it overcharges invalid votes and catch-up.
The journal compares it and its scenarios with real machines.

## Byzantine behavior

`ByzantineCore` wraps an unmodified replica and tampers with its clock and messages, using its
secrets. The simulator and `vidalia-testbed` share it; the product does not link it.

- Invalid shares name the true root, so that receivers must verify them. With `send_early` they leave
  before any honest share.
- During leader, lane and peer faults, faulty operators complain about every honest leader and about
  no faulty one.
- 2 s before a leader fault, one view change (the hand-over) makes the schedule's next faulty operator
  the leader: all wrappers jointly certify the complaint about the view before its own. If an earlier
  leader fault is still running, they hold the certificate until that fault ends.

### Attacks on an honest leader

In these modes of `faulty_lane`, the owners try to make honest operators complain. They also refuse
fetches and complain themselves. Tests run each mode with their votes withheld, and allow no view change.

| Mode | The faulty owners |
|---|---|
| `flood_voters` | flood every operator except the leader |
| `throttle_leader` | do the same, and send the leader one batch in 70 ms, so that their lanes seem to advance |
| `gaps_at_leader` | do the same, and send the leader every second batch |
| `send_to_leader` | send batches to the leader alone, so that voters must fetch them before they vote |
| `split_voters` | each send to one half of `f + 1` honest voters, whose complaints would add up |
| `hide_reports` | send to `f + 1` honest voters, and report batches to everyone but the leader |
| `fork_at_successor` | show a fork only to the next leader |
| `fetch_every_lane` | ask the leader for a batch of every lane in every round |

## Faulty leaders in a row

`target/simulation/examples/leader_failures` gives the longest checkpoint lag in ms, in simulated
time, with 8 of 25 operators faulty and withholding their shares. The table was recorded with commit `9531a05`.

| Leaders in a row | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Frozen | 836 | 836 | 836 | 836 | 836 | 1,036 | 1,036 |
| Alive, no proposal, or one delayed by 0.7 timeouts | 936 | 1,236 | 1,436 | 1,736 | 2,036 | 2,436 | 2,636 |
| Stale time | 936 | 936 | 936 | 936 | 936 | 936 | 936 |
| Stall | 936 | 1,336 | 1,636 | 2,036 | 2,336 | 2,836 | over 3,000 |

In a stall, the first leader reports stale time, and each successor opens its view on time and
commits nothing. The row is the worst of three variants: in two, a successor also hides its block or
its certificate from the next honest leader. guarantees.md
derives the probability of a late period.

## Fuzzing

    FUZZ_SECONDS=180 scripts/fuzz [TARGET...]    # needs a C++ compiler for libFuzzer

| Targets | Invariant, besides no panic, overflow, hang or use of over 2 GB |
|---|---|
| `messages`, `governance` | Encodings are canonical. Consensus also handles its messages. |
| `requests` | A block without a committed request changes no receipt, account or site. |
| `manifests`, `snapshots`, `log`, `history`, `signed` | What is accepted equals the original. |
| `dealings`, `proofs`, `block_proofs`, `acknowledgments` | Only the original verifies. |
| `restart` | Only the original document is applied, and no other base or time is endorsed. |
| `csv` | Every row is issuable or reported. |

The test suite mutates these inputs and transport frames with fixed seeds.
`scripts/check-portability` repeats the tests of signatures and roots without AVX-512, SHA and ADX.

## Load

| Option | Meaning |
|---|---|
| `--rate N --seconds S [--seed K]` | Generated load. |
| `--deal-percent P` | Share of swaps and locked sales, 0 by default; also for `scenario`. |
| `--workload FILE` | A workload file instead. |
| `--report FILE`, `--history FILE` | Outputs. |
| `--faults FILE` | For `load`, only says what is exempt and who lies. |
| `--partition I/N`, `--start-unix-ms MS` | For `N` drivers at once: each writes only the receipts whose id modulo `N` is `I`, and all start together. |
| `--timeout-ms MS` | Lifetime of a request and timeout of a proof: 20,000, or 50,000 if the fault file has exempt intervals. |
| `--renew-expired` | Sign and send a generated write again after an unknown outcome, and send nothing after `--seconds`: steps that still wait then count as unknown writes and failed proofs. Otherwise that outcome blocks the later writes on its receipt, and an overload decays. |
| `--cold-rate N` | Transfers per second that run as cold jobs: by default 1% of `--rate` and at most 10, or 0 with `--workload`. |
| `--batch-interval-ms MS` | Due writes leave every 25 ms, in one HTTP call for each operator. The wait counts as latency. |

The driver first reads its receipts, unproved, so loads can follow each other; a false answer shows as an
unexpected outcome. It signs each write before the timed run, at about 500 bytes each. Load is open-loop: latency runs from the scheduled time, and a write or proof without a
verified answer counts as at least the timeout. Afterwards the driver proves the final state of up
to 20,000 of its receipts.

Generated load has a constant rate and these properties:

- A quarter of the draws pick a receipt by Zipf's law, and a quarter pick a genesis receipt of a
  Zipf-ranked account. A receipt is reused after 2 s at the earliest, unless there are too few; a
  write waits for the previous one on its receipt, and that wait counts as latency.
- In a registry that was founded with `--active-receipts`, a tenth of the draws pick an old active receipt uniformly, and the others a
  recent one. `--partition` divides the old ones by their position, not their id. `scenario` needs that option too.
- New holders and pledgees follow Zipf's law. A tenth of the writes on unpledged receipts are
  pledges, and the next write on a pledged receipt releases it.
- Half of the writes pick their first operator by Zipf's law. For 2 s in every 10, half of all writes
  go to one of five regions (operator index modulo 5).
- Every twentieth write is followed by a proof that includes it, from another draw of the operator.
- Every hundredth write's receipt is also read by nonce.

Each proof is a checkpoint proof. One that follows a write also fetches a block proof by minimum height, as soon as
the acknowledgment arrives, and every tenth of the others one by nonce. The client chooses the operator of both,
without knowing that of the write.

### Cold jobs

In a cold job, a new client reads a receipt's version, transfers it, and verifies the acknowledgment and a
block proof. The jobs are valid transfers on which no step depends. They are in the counts and the
history, but their latency is only in `cold_job_ms`.

### Workload file

JSON Lines, sorted by `at_ms`. Unknown fields are ignored.

```json
{"id":0,"at_ms":0,"op":"pledge","receipt":7,"signer":7,"to":3,"operator":0,"expected":"commit"}
{"id":1,"at_ms":0,"op":"prove","receipt":7,"after":[0]}
```

| Field | Meaning |
|---|---|
| `id`, `at_ms` | Unique number or string; earliest submission time. |
| `op`, `receipt` | `transfer`, `pledge`, `release`, `prove`, `swap` (with `other_receipt`), or `lock` and then `settle` of a sale; receipt id. |
| `signer`, `to` | Account ids; `to` is the new holder or the pledgee, who signs a deal too. |
| `operator` | First operator, modulo the operator count. The client skips one that failed recently. |
| `after` | Ids that need a final outcome first. A `prove` includes their effects. Latency starts when they end; submit-to-proof starts with the latest of these writes. |
| `expected` | `commit` (the default); `reject` with `reason` (an outcome name, or `invalid_signature`, which the driver causes); `duplicate` (the bytes of `duplicate_of`); `race` (exactly one write with this `race` value commits). |
| `sweep` | Proofs with the same value use one checkpoint, which includes the `after` of them all. They count in `proof_ms`, not in submit-to-proof. |

Writes on one receipt get versions, and run, in the order of the lines. A step that depends on an unknown
outcome is not sent, and counts as unknown, like a duplicate over about 60 s after its original.

## Fault matrix

```sh
vidalia-testbed measure faults --directory /tmp/matrix    # everything: over an hour
vidalia-testbed measure faults --directory /tmp/matrix ordering --sets random --filter flood
```

The command founds 100 operators once and runs each group of faults on a copy, at 10,000 writes/s
with an adjacent and a random set of 33 faulty operators. It needs 32 cores and 65 GB of disk.
performance/one-machine.md has its results. The faults are in
`crates/testbed/src/measure/faults/cases.json`; `--filter` and `--skip` select them by a part of their name. `--repeat N` runs each fault
`N` times, and so meets more leader orders. On a virtual machine that returns free memory to its host,
leave `scripts/warm-memory 80` running; see the results.

| Group | Faults |
|---|---|
| `processes` | Pause, kill, partitions and clock skew, each while a faulty operator leads |
| `signatures` | Invalid and withheld shares and votes |
| `ordering` | Faulty lanes, faulty leaders and equivocation |
| `framing` | Attacks on an honest leader, with withheld votes. No honest leader may be replaced. |
| `lies` | Lies to clients, and lies to a peer that rebuilds |
| `disks`, `replacement` | Old, corrupt and wiped disks; replacement of 33 operators that send invalid dealings |
| `outages` | Restart of all; restart of one and of all among exactly 67; a partition in halves |
| `share-cost` | Each honest operator's CPU time for the shares of each period, before and during invalid shares |
| `overload` | Twice `max_requests_per_second` for 120 s, with a separate probe of refusals. Memory may grow by 5% from the fourth fifth to the last. |
| `overload-long` | The same for 360 s at an ordering rate of 12,000/s, with pruned history and a snapshot every 60 s. It compares the last two thirds. |
| `overload-snapshots` | The same for 300 s at the default ordering rate, with a snapshot every 30 s. |

## Stored formats

| Format | Version | Version field | Fixture |
|---|---|---|---|
| Block log, `log-*` | 3; versions 1 and 2 are read | file header `VDLBKLOG` | version 1: `registry/`; 2: `release-0.2.0/`; 3: `file-hashes.txt` |
| `recovery-spans`, `recovery-diverged` | 1 each; a start writes them | file headers `VDLSPANS`, `VDLVALUE` | `file-hashes.txt` |
| Archive and its manifest, `log-manifest-*`; also `log-shard-*.manifest` | 1 | file header `VDLMANIF` | `archive-hashes.txt` |
| Block records, `block-records-*` | 1 | file header `VDLBKREC` | in the test `keep_block_records_of_pruned_segments` |
| Block signatures, `block-signatures-*` | 1 | file header `VDLBKSIG` | `block-signatures-000000` |
| Signed state, `signed-state-*` | 1 | file header `VDLVALUE` | in the tests `repair::signed_states::` |
| `conflicting-chain` | 1 | file header `VDLVALUE` | `conflicting-chain` |
| Terms, `terms-*` | 1 | file header `VDLTERMS` | `registry/`; sealed: `file-hashes.txt` |
| Snapshot, `snapshot-*` | 4, or 3 if assembled; 1 and 2 are read | file header `VDLASNAP` | version 1: `registry/`; 3 and 4: `crates/ledger/tests/data` |
| Retired receipts, `retired/receipts-*` | 1 | file header `VDLARETD` | `crates/ledger/tests/data` |
| History index, `history-index-*` | 4 | file header `VDLHINDX` | `file-hashes.txt` |
| Number index, `number-index-*` | 1 | file header `VDLNUMBR` | none; derived data |
| Progress of a merge, `history-index-*.progress` | 1 | file header `VDLVALUE` | none; derived data |
| `registry-id`, `bulk-directory` | 1 each; a start writes them if they are missing | file header `VDLVALUE` | in the tests `directories::` |
| `epoch.secret`, `epoch-copy.secret` | 2; version 1, one file without owner and generation, is migrated at start | file header `VDLVALUE` | version 1: `registry/` |
| `identity.secret` | 1 | file header `VDLVALUE` | `registry/` |
| `signed-block.public` | 2; version 1 is read and rewritten | header `VDLSGBLK` of each slot, at offsets 0 and 4,096 | `signed-block-2.public`, `signed-block.public` |
| `successor.public` | 1 and 2 are only read | file header `VDLSUCCR`; `VDLVALUE` in version 1 | `successor-2.public`, `successor.public` |
| `handover.public` | 1 | file header `VDLVALUE` | `handover.public` |
| Witness. A start removes `origin.public`, `last-write.public` and `clock.json` of release 0.2.0. | 1; another version counts as missing | file header `VDLWTNSS` | none; valid only until a reboot |
| `committee.public` | 2; version 1 is read and rewritten | file header `VDLVALUE` | `registry/` |
| `restart.public` | 2; version 1 is read | file header `VDLVALUE` | `restart/`, `restart-0.2.0/` |
| Restart report, document and endorsement | 1 each; a field that release 0.2.0 lacks is `false` | `format_version` | `restart/`, `restart-0.2.0/` |
| State trees | 1 | first byte of the state summary | `registry/` |
| Governance leaves | 1 to 4, by protocol version | first byte of the first leaf | 1 to 3: `release-*/` |
| `genesis.json` | 1 to 4: the first protocol version; the fields are the same | `format_version` | `registry/` |
| `config.toml`, `identity.json`, `registry.json` | 1 each | `format_version`; 1 if absent. `identity.json` may have a `signature`, which release 0.1.0 refuses. | `registry/` |
| Escrow file, `operator-*.escrow` | 1 | file header `VDLVALUE` | `operator-0.escrow` |
| Escrow key file | 1 | `format_version` | none |
| `lock` in the data directory | none; it is empty | | |
| Account key file | 1 without protection, 2 with it | `format_version` | `account.key`; 2: `keys/` |
| Import cache, `*.issued` | 4; another version is rebuilt from proofs | file header `VDLVALUE` | in its unit test |
| Webhook of a gateway, `webhooks/*.json`, and its cursor | 1 each | `format_version`; first byte | `crates/gateway/tests/data` |
| Testbed history | 2, which adds block proofs; 1 is read | `format_version` of the first line | `crates/testbed/tests/data` |
| Testbed reports | 1 | `format_version` | none; output only |
| Checker record | 1 | `format_version` of the first line | in its unit test |

Inputs that people write have no version field: CSV files, `sites.json`, and the testbed's workload
and fault files. Later releases only add optional columns and fields to them.

## Fixtures

`registry/` is the whole directory of a test registry with one operator; its secrets protect nothing.
Tests start a node from each of its two snapshots, compare the replayed state root and change feed,
and commit a further request. Each `.txt` file holds labeled encodings or SHA-256 hashes in hex.

`release-0.1.0/` holds four operators that release 0.1.0 ran on 2024-01-01, and what they answered.
Their logs contain every receipt and account operation, proposals, a replaced operator and invalid
activations. All four got SIGKILL while an acknowledged block had no synced
commit. The tests `upgrade::` replay and resume this registry, on ports 21700 to 21715.

`release-d8fc6ec/` holds four operators that commit `d8fc6ec` ran on 2024-06-01 under protocol version 2, through
a resharing, until all got SIGKILL under load. Its test uses the ports 21750 to 21762.

`release-0.2.0/` holds the same for release 0.2.0, on 2024-12-01 under protocol version 3, with the ports 21770 to 21782.

No command rewrites these four directories, `restart-0.2.0/` or the other `.json` fixtures.

| Command | Effect |
|---|---|
| `cargo test -p vidalia --test cluster formats::` | Fails if an encoding or the result of execution has changed. |
| The same with `UPDATE_VECTORS=1` | Rewrites the `.txt` files and `restart/`. |
| `scripts/update-fixtures` | Rewrites them and the test vectors. |

To change a released format, raise its version, keep a reader for the old one, and keep a copy of
the old fixture with its test.
