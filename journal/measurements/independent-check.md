# Independent check of the promises

The testbed shares its authors, types and verifier with the product, so both can have the same
error. `packages/checker` was written by a model that wrote none of the product and read only the
requirements, the interface and `docs/`: no Rust source, and neither client package's source. It is
a model's check, not an outside audit.

## Promises and checks

| Promise | Check | Fails if |
|---|---|---|
| 1. An acknowledged write is never lost or reordered | `acknowledgment_validity` | An honest operator's acknowledgment does not verify for the request. |
| | `unique_outcome` | A request has two results, or two requests have one position. |
| | `request_validity` | A request executed with an invalid signature or outside its lifetime. |
| | `real_time_order` | A request executed before one that was acknowledged before it was first sent. |
| | `write_model` | An outcome is impossible in the model, such as two commits in a race. |
| | `durability` | After the faults, a receipt has no fresh proof, or one without an acknowledged commit. |
| 2. One root per height | `equal_roots` | Statuses, blocks, acknowledgments, their parent roots or proofs disagree. |
| 3. One signed root per period | `unique_period_root` | Two valid signatures cover different roots, whoever served them. |
| 4. Checkpoints verify, and proofs match committed state | `checkpoint_validity`, `proof_validity` | An honest operator's response does not verify under the original key, or has another receipt, period or nonce, or too low a height. |
| | `nonce_freshness` | The block of a nonce is not after every block that the client knew before the call. |
| | `period_content` | A period's root is not that of the last block before its end. |
| | `proof_model` | A proved holder, pledgee or version is impossible in the model. |
| | `immutable_fields` | The terms or any other field of a receipt changed. |
| 5. Each period is signed within 5 s | `checkpoint_lag` | The client had no valid checkpoint 3 s after the period's end, outside the exempt intervals. |
| signing.md: the last 150 periods are signed after an outage | `checkpoint_backfill` | No operator ever served such a period. |
| consensus.md: timestamps increase | `block_timestamps` | A later block's does not. |
| The main job completes | `write_progress` | A valid request has no acknowledgment, and its lifetime overlaps no exempt interval. |
| http-api.md: error codes | `refusal_reason` | An honest operator denies a valid signature or encoding, or an existing receipt. |
| recovery.md: operators recover without help | `operator_recovery` | One does not sign and serve a fresh proof in the final audit. |
| | `coverage` | No write committed, every period is exempt, or a receipt has no initial proof. |

Not checked: operations other than transfer, pledge and release; atomicity of several operations;
site and account proofs; unproved records, listings and feeds; binary bodies; key secrecy; throughput
and latency targets. Promises 2 and 3 are checked only on what operators serve. A second signature
that nobody publishes is invisible to a client.

## Method

Each of 32 receipts runs a closed loop of random steps: 70% valid writes (a fifth of them to three
operators at once), 12% races of two or three writes, 13% writes that the ledger must reject, and 5%
with an invalid signature or expiry. After 30% of the steps an earlier request is sent again, also
after its expiry. Requests live for 15 s or 55 s, so an outage leaves both unknown outcomes and
retries that span it. A call without a verified response adds another operator every 250 ms, and is
not cancelled, so late responses are recorded. Every operator is asked for its status, its latest
checkpoint and one common block in each period.

The record holds each call's parameters, response and times, without the diagnostic fields of
statuses and blocks. It holds no verdict of the client: the checker decodes the request bytes and
verifies every signature and path again. It orders results and proofs by height and index, and keeps
the set of states that the unknown writes allow.

The tests sign 42 defective records with their own group key and require the exact set of failed
checks for each. One test fails if a check has no such record.

## Results on one machine

Operators, client and `vidalia-testbed` load of 1,000 writes/s shared one 32-core virtual machine
with other work, over loopback. Runs A to C had 200,000 receipts with 470 bytes of terms, and run D
had 20,000 with 444. Runs B2, C2 and D used the binaries of commit `957c6f8`; the others used one or
both from a development tree of that time. Killing a process keeps the page cache, so **these runs
lose no unsynced write**. Only intervals with more than `f` operators down were exempt, and 10 s more.
The checker then allowed a lag of 5 s, a misreading: the 5 s run from the period's start. The limit of
3 s changes no run's verdict, but B1 and C1 may have had more late periods.

| Schedule | Faults |
|---|---|
| A: 7 operators, 200 s | Kill 2; pause 2; wipe 2; kill all; restore one 70 s old disk; pause all; kill all for 25 s and wipe 2. |
| B: 10 operators, 200 s | Kill and restart all, six times at intervals of 14 s; kill 4 for 70 s, which outlasts every request. |
| C: 7 operators, 160 s | Two operators lie to clients in six ways, equivocate, send invalid shares, lead silently or with stale times, and withhold votes. |
| D: 100 operators, 40 s | None; it measures the client's cost. |

| Run | Committed | Rejected | Unknown | Proofs | Root reports | Periods not exempt | Largest lag in them | Violations |
|---|---|---|---|---|---|---|---|---|
| A | 1,252 | 477 | 16 | 856 | 1,133 | 58 of 100 | 109 ms | none |
| B1 | 844 | 344 | 42 | 840 | 1,707 | 26 of 110 | 20.4 s | 9 `checkpoint_lag`, 2 `write_progress` |
| C1 | 1,002 | 407 | 0 | 647 | 685 | 80 of 80 | 11.3 s | 10 `checkpoint_lag` |
| B2 | 958 | 342 | 35 | 863 | 1,678 | 15 of 100 | 98 ms | none |
| C2 | 1,231 | 479 | 0 | 884 | 796 | 80 of 80 | 573 ms | none |
| D | 294 | 108 | 0 | 522 | 4,300 | 20 of 20 | 125 ms | none |

No run broke promises 1 to 4. The checker found 137 invalid responses in C1 and 115 in C2, all from
the two lying operators. In A, signing resumed 0.5 to 1.7 s after each of the three total outages.

**B1 and C1 broke promise 5** while other work raised the machine's load average to 386. Both
clusters stalled in the same seconds, which points to CPU starvation. B2 and C2 repeated the
unchanged schedules once to test that, at a load average of 59 to 113. This supports the explanation
without proving it: C1's late periods also overlap its stale-time leaders and withheld votes. During
the common stall each cluster went through 11 to 14 views of 0.2 to 0.9 s, so the leader timeout
grows slowly when every leader is slow.

Run D's record has 355 KB, or 5.3 MB in 10 minutes, and the client used 0.4 cores. Extrapolated to
the longer Merkle paths of 80 million receipts at peak load, 10 minutes take about 10 MB.

## Results on separate machines

Each operator had its own virtual machine of 2 cores, with emulated delays. A power loss kills the
process and drops its unsynced writes. In runs F and G, an unsynced control file on the same disk had
lost writes at each of the 173 restarts. No operator lied in runs E to H, and each schedule ran once
per commit.

An exempt interval runs from the start of a partition in halves, or of more than `f` faults, until
10 s after the heal or 40 s after the restart that restores a quorum. The rule was fixed before run F
and before record E was read.

| | Run E | Run F | Run G |
|---|---|---|---|
| Commit | `9e35d00` | `3cfe666` | `07bd713` |
| Operators; round trips | 100; five regions, 20 to 80 ms | 31; four sites, 40 ms | as F |
| Receipts | 80 million | 1 million, with 128 bytes of terms | as F |
| Duration; testbed load | 457 s; 30,000 writes/s for the last 350 s | 570 s; 10,000 writes/s | as F |
| Recorded calls | 89,175 | 64,221 | 64,754 |
| Committed, rejected, unknown | 2,890, 1,123, 16 | 6,646, 2,499, 13 | 6,740, 2,631, 17 |
| Proofs; root reports | 1,684; 41,152 | 3,582; 13,983 | 3,702; 13,897 |
| Periods not exempt; largest lag in them | 192 of 228; 1,643 ms | 194 of 285; 261 ms | 194 of 285; 345 ms |
| Violations | none | **1 `equal_roots`** | none |

| Run | Fault, in order | Signing |
|---|---|---|
| E | Pause 33 with the leader for 15 s, three times | on time |
| E | Disconnect a region of 20 for 16 s | on time |
| E | Pause 33, then power loss of them; restart after 45 s | on time |
| E | Partition in halves for 11 s | resumed 0.5 s after the heal |
| E | Power loss of all | resumed 27.0 s after the restart |
| F | Power loss of 10 with the leader; later pause 10 for 15 s | on time |
| F | Power loss of all, twice in 9 s | resumed 3.6 s and 4.2 s after the restarts |
| F | Wipe 10 with the leader; 45 s later, power loss of 10 others with the leader | on time; the wiped ones signed within 11 s |
| F | Wipe 10 with the leader, and power loss of them after 8 MB of the rebuild | on time; they signed within 10 s of the restart |
| F | Partition in halves for 18 s | resumed 0.5 s after the heal |
| F | 10 are down for 70 s, and restart 2 s after a power loss of 10 others | resumed 10.9 s after the restart |
| F | Power loss of 10 during a resharing | on time; the switch came after 24 s |
| F | Power loss of all during a resharing | resumed 4.2 s after the restart; all 31 reached the new epoch |
| G | Power loss of 10; later pause 10 with the leader for 15 s | on time |
| G | Power loss of all, twice in 9 s | resumed 4.0 s and 4.2 s after the restarts |
| G | Wipe 10; 45 s later, power loss of 10 others with the leader | on time; the wiped ones signed within 8 s |
| G | Wipe 10, and power loss of them after at least 127 MB of the rebuild | on time; they signed within 13 s of the restart |
| G | Partition in halves for 18 s | resumed 0.7 s after the heal |
| G | 10 are down for 70 s, and restart 2 s after a power loss of 10 others | resumed 7.8 s after the restart |
| G | Power loss of 10 with the leader during a resharing | on time; the switch came after 24 s |
| G | Power loss of all during a resharing | resumed 4.3 s after the restart; all 31 reached the new epoch |

In run F the testbed's driver committed all 5,700,000 of its writes. It was given no exempt intervals
and reported only late periods; outside the intervals its largest lag was 271 ms.

**Run F broke promise 2 in `GET /v1/status`.** An operator in the phase `loading` or `syncing` reported
height 0 and a root of 64 zeros, which no page specified: 86 times in run F and 1,045 times in run E.
After the first power loss of all, operator 2 began to replay from the genesis state and reported
height 0 with the root `c72e985a...`; 6 ms later operator 8 reported height 0 with zeros. Both had
`signing: false`. No signed document and no height above 0 disagreed, so no state forked, but a
monitor that compares statuses sees two roots. Run E passed only because it recorded no true root of
height 0. The testbed's checker did not report it.

**Run G repeated run F after the fix**, which reports `state_root: null` until a state is loaded. The
checker accepts `null` only in a status with height 0 and `signing: false`; zeros still conflict with
the genesis root. Run G recorded 55 such statuses, 25 in the phase `loading` and 30 in `syncing`. Like
run E it recorded no true root of height 0, so `equal_roots` alone would not have detected zeros. The
evidence for the fix is a direct count: none of the 7,551 statuses had a root of zeros.

Run G's schedule was reconstructed from run F's event logs. The logs do not give the paused operators,
the time of the pause or the members of the halves, so these may differ. Run G omitted a resharing that
preceded run F's load, and its leaders differed: neither wipe included the leader. The driver
committed all 5,700,000 writes, and reported only 20 late periods, each due within an exempt interval.
Its first two power losses of all restarted from a snapshot of height 90, not from the genesis state.

**Run H covered that case**, with run G's commit, layout, load and exemption rule for 120 s: power loss
of all twice in 9 s, then a wipe of 10. Every restart loaded the genesis state, and signing resumed
2.2 s after each restart of all. The checker found no violation in 14,164 calls: 1,523 committed, 546
rejected, 1,119 proofs and 3,524 root reports. The largest lag in the 33 of 60 periods that were not
exempt was 204 ms. The driver committed all 1,200,000 writes. A separate loop on each machine polled
the status for 3 s after each restart of all. Of 3,906 parsed responses, 517 had height 0 with `null`,
7 had height 0 with the genesis root `c72e985a...`, and none had zeros. Two more lines of its output
were not valid JSON and were not examined; the loop's timeout can truncate a response.

## Results with lying operators on separate machines

Run I used commit `7e73b76`: 100 operators on virtual machines of 2 cores, five regions with round trips
of 20 to 80 ms, 1 million receipts with 128 bytes of terms, `switch_deadline_ms=20000`, and a testbed
load of 10,000 writes/s for 284 s. It ran once. One client recorded the whole run, with 33 random
operators declared as lying. A second client started after the lies, with none declared.

| | Whole run | From 206 s |
|---|---|---|
| Recorded calls | 70,519 | 31,488 |
| Committed, rejected, unknown | 1,954, 706, 0 | 462, 172, 0 |
| Proofs; root reports | 1,385; 24,420 | 607; 16,677 |
| Invalid responses | 210, all from lying operators | 0 |
| Periods not exempt; largest lag in them | 120 of 144; 931 ms | 16 of 40; 241 ms |
| Violations | none | none |

| Seconds | Fault; each fault of the 33 lasts 10 s | Signing |
|---|---|---|
| 6 to 94 | Equivocation; leaders with `no_proposal`, `send_to_subset`, `censor_lanes`, `stale_time` and `stall_hidden_lock`; equivocation with `altered_holder` | on time |
| 97 to 133 | Lanes with `flood`, `send_to_subset` and `flood_repeated_batches` | on time |
| 136 to 201 | The six `lying_to_clients` modes, beside four kinds of invalid shares, invalid votes and withheld shares | on time |
| 151 | Approval of a share refresh | the switch came after 107 s, 1.3 s after the heal |
| 191 to 227 | Power loss of 12 lying operators, and at 216 s of a region; exactly 67 remain for 11 s; one restarts wiped | on time; all 32 signed within 11 s of the restart |
| 245 to 257 | Partition of 40 from 59 | 5 late periods; resumed 0.9 s after the heal |
| 273 to 276 | Power loss of all, 15 s after the switch | 3 late periods; resumed 6.2 s after the restart |

The control file had lost writes at each of the 131 restarts. The driver committed all 2,840,000
writes. It was given no exempt intervals, and reported only the same 8 late periods. Its worst p99 from
submission to proof during a fault of the 33 was 3,540 ms, with `stale_time`.

**One fault was not planned.** The machine of lying operator 62 was lost at 11 s, with its log. The cause
is unknown: its host reclaimed it, or it ran out of memory. The other 19 operators of its region had
used at most 398 MiB of 8 GiB by 151 s. So only 32 operators lied after 11 s, and the power losses
reduced them to 20 during `no_response`. In the final audit, without load, operator 62 started on a new
machine with an empty disk and its founding secrets. It rebuilt its state, got a share from another
resharing after 70 s, and passed the audit.

**The exempt intervals were 7.8 s early.** They applied run F's rule to the planned times, and the
partition and the last power loss started late. The verdict is the same with the actual times:
`late_intervals`, which ignores exemptions, lists only the 8 periods above, and no outcome is unknown.

Not run: power loss of the leader while a quorum remains, lies to a rebuilding peer, invalid dealings,
old or corrupt disks, pauses, clock skew, the other leader and lane modes, and 80 million receipts.

## Repeat by the product's author

Run J used commit `232fc81`, on machines of 4 cores. The product's author ran it, once, with the unchanged
checker and the lies of run I. All 33 operators lied throughout. Then a region lost power and one of its
operators restarted wiped, 40 operators were cut off from 60 for 10 s, and all lost power. There was no resharing.

| | Whole run | From 204 s |
|---|---|---|
| Recorded calls | 53,488 | 14,196 |
| Committed, rejected, unknown | 1,894, 721, 0 | 414, 137, 0 |
| Invalid responses | 223, all from lying operators | 0 |
| Periods not exempt; largest lag in them | 118 of 139; 1,197 ms | 13 of 34; 242 ms |
| Violations | none | none |

Signing resumed 0.3 s after the heal was complete, and 2.9 s after the restart. The machines were released
before the load driver had written its own report.

## Repeat after the last fix

Run K used commit `dcef69a`, after changes to share screening, lane repair, the omission and timeout rules
and snapshot timing. A model that wrote none of the product ran it, once, with the unchanged checker. The
machine size, network, state and parameters were as in run I, with 25,000 accounts and 10,000 writes/s for 470 s.
The schedule was fixed beforehand, and so was run F's exemption rule, which was applied to the actual times.
The second client started after the last lie to clients, with no operator declared as lying.

| | Whole run | From 254 s |
|---|---|---|
| Recorded calls | 90,723 | 41,773 |
| Committed, rejected, unknown | 3,234, 1,227, 0 | 1,400, 521, 0 |
| Proofs; root reports | 2,164; 29,774 | 1,120; 20,706 |
| Invalid responses | 195, all from lying operators | 0 |
| Periods not exempt; largest lag in them | 200 of 237; 1,217 ms | 71 of 108; 904 ms |
| Violations | none | none |

| Seconds | Fault; each fault of the 33 lasts 10 s unless stated | Signing |
|---|---|---|
| 6 to 78 | The six `lying_to_clients` modes, beside four kinds of invalid shares sent early, invalid votes and withheld shares | on time |
| 80 to 139 | Lanes with `send_to_subset`, `invalid_signatures` and the three floods | on time |
| 143 to 246 | Leaders with `no_proposal`, `send_to_subset`, `censor_lanes`, `stale_time`, `delay_proposal`, `stall` and `stall_hidden_lock`; equivocation with `altered_holder` | on time |
| 250 to 260 | Lanes with `send_to_subset`, beside withheld votes | on time |
| 272 to 284 | Power loss of 33 honest operators with the leader, each during a snapshot | on time; all 33 signed within 12 s of the restart |
| 303 to 445 | Invalid dealings throughout; a share refresh starts at 308 s | the switch came after 86 s, which include the partition |
| 308 to 340 | Three lying operators are wiped; the other 30 serve corrupt or stalled chunks for 20 s, then false heights | on time; the three signed within 12 s |
| 345 to 358 | Partition in halves | 5 late periods; resumed 0.4 s after the heal was complete |
| 372 to 382 | Leaders with `stale_time` | on time |
| 400 to 405 | Power loss of all, during a snapshot and 6 s after the switch; all load a snapshot of the old epoch | 4 late periods; resumed 6.1 s after the restart |
| 450 to 460 | Invalid shares sent early, in the new epoch | on time |

The control file had lost writes at each of the 136 restarts. Each of the 67 honest operators attributed
invalid shares to all 33 lying operators and to no other. No operator logged an error or used more than
408 MiB. The driver committed all 4,700,000 writes and proved the final state of 20,000 receipts. With the
planned outages exempt, it reported no violation, no unexpected outcome and no failed proof.

| Driver, outside the exempt intervals | p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|
| Acknowledgment | 443 | 1,873 | 3,920 |
| Submit to proof | 1,547 | 3,188 | 5,547 |
| Checkpoint lag | 267 | 911 | 1,221 |

**One fault missed the latency target of 4 s.** With `send_to_subset` leaders, the p99 from submission to
proof was 5,285 ms. Three faulty leaders in a row took 1.1, 0.9 and 0.6 s, although no lag exceeded 799 ms.
The next worst p99 without an outage was 3,649 ms, with `censor_lanes`.

**Three faults were weaker than intended.** The floods directly followed `invalid_signatures`, whose
penalties outlast it, and honest operators then detected forks in 32 of the 33 lanes. So they probably
dropped part of the floods. The false heights began after the rebuilds had ended. The `stale_time` leaders
after the partition were meant to meet an increased leader timeout, but it was still 600 ms.

Not run: faulty leaders within an increased timeout, `stall_hidden_opening`, `out_of_range_dealings`, a change
of members, lost secrets, old or corrupt disks, pauses, clock skew, overload, and 80 million receipts.

## Gaps in the specification

Requests, acknowledgments and proofs worked on the first run, so the byte-level specification is
sufficient. These statements were missing or misleading:

| Page | Gap |
|---|---|
| verification.md | A request id needs the registry id, but the page named no trusted source. Any verified proof has it. |
| state.md | It listed no outcome for an invalid signature, and did not say that such a request never reaches a block. |
| http-api.md | It described a refusal of one request as `{"status": "refused", "error"}`. The body is the plain error. |
| http-api.md | After restarts, a lookup of an acknowledged request without `wait_ms` often gives `pending`: 85 times in run A. Resubmission returns the acknowledgment. |
| http-api.md | It promised proofs of the last 32 periods. After a restart they begin at the loaded snapshot, as only state.md said. |
| http-api.md | It specifies binary bodies by a pointer to Rust source, so the client uses only JSON. |
