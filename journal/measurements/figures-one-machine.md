# 100 operators on one machine

All 100 operators and the load driver are processes on one virtual machine with 32 Zen 5 cores (AVX-512
IFMA) and 125 GB of memory, over loopback. The registry has 1 million receipts with 64 bytes of terms, and
100,000 accounts. Every operator verifies every signature and syncs its log. Other work ran at the lowest
priority, and the machine's speed varied by up to a factor of two. Times are in ms unless stated, and *proof*
is the p99 from submission to a verified proof.

## Memory of a virtual machine

This machine returns free memory to its host, which supplies it again at only 300 MB/s. A cluster that grows
faster spends up to 90% of its CPU time in page faults, **and its periods were up to 21 s late**. The runs
below are from commit `dcef69a` unless marked as earlier, and had `scripts/warm-memory 80` running.

## Throughput

    vidalia-testbed run --directory DIR --operators 100 --receipts 1000000 --accounts 100000 \
        --terms-bytes 64 --rate RATE --seconds SECONDS --report FILE

Each row is one run on a newly founded cluster. Key generation took 21 and 30 s in the two runs that timed
it (required: 180 s).

| Offered per second | Seconds | Committed per second | Unknown outcomes | Acknowledgment p50, p99 | Proof | Maximum lag | Operators' cores |
|---|---|---|---|---|---|---|---|
| 25,000 | 30 | 24,905 | 0 | 629, 1,020 | 2,797 | 483 | 29 |
| 30,000 | 30 | 27,839 | 0 | 1,381, 5,580 | 6,546 | 845 | 30 |
| 30,000 | 30 | 27,447 | 0 | 1,404, 6,048 | 7,195 | 596 | 30 |

**The target of 30,000/s is missed.** The committed rate includes the time in which a backlog drains.
An operator needs up to 330 MB.

The target allows each operator 10.7 µs of CPU time for a transfer. A saturated run of an earlier version spent its cores as follows:

| Threads | Cores | Roofline at 30,000/s |
|---|---|---|
| Signature verification | 16.0 | 14.4, at 4.8 µs a signature with all cores busy |
| Main: peer sockets, consensus, BLS | 6.3 | |
| Execution and trees | 5.0 | |
| HTTP and admission | 1.9 | |
| Load driver | 1.0 | |
| Log | 0.6 | |

[The journal](one-machine.md) has the profile and the options that were tried.

## Faults

    vidalia-testbed measure faults --directory DIR --skip flood
    vidalia-testbed measure faults --directory DIR ordering --filter flood

The [fault matrix](../../docs/testbed.md#fault-matrix) runs at 10,000 transfers/s with 33 faulty operators, onset
included. The limits are a lag of 3,000 and a proof of 4,000; **bold** figures miss them. Each figure is from
one run. No run violated a promise.
[The journal](fault-matrix.md) has the versions, the earlier and the repeated runs, and the
analysis of the misses.

| Fault | Adjacent set: lag | Proof | Random set: lag | Proof |
|---|---|---|---|---|
| `faulty_lane flood` | 389 | 3,459 | 378 | 2,754 |
| `faulty_lane flood_large_requests` | 258 | 3,144 | 403 | 2,574 |
| `faulty_lane flood_repeated_batches` | 455 | 2,891 | 411 | 2,610 |
| `faulty_lane send_to_subset` | 181 | 2,298 | 114 | 2,270 |
| `faulty_lane invalid_signatures` | 226 | 2,384 | 209 | 2,288 |
| `silent_leader no_proposal` | 324 | 2,414 | 155 | 2,514 |
| `silent_leader send_to_subset` | 190 | 2,366 | 163 | 2,337 |
| `silent_leader censor_lanes` | 237 | 2,540 | 287 | 2,817 |
| `silent_leader stale_time` | 251 | 2,523 | 583 | 3,372 |
| `silent_leader stall` | 816 | 3,055 | 849 | 3,101 |
| `silent_leader delay_proposal` | 743 | 3,076 | 217 | 2,366 |
| `equivocation` | 344 | 2,533 | 433 | 3,306 |
| `pause` | 319 | 2,499 | 116 | 2,246 |
| `kill` | 588 | 2,667 | 102 | 2,295 |
| `partition both` | 110 | 2,296 | 276 | 2,441 |
| `partition outbound` | 153 | 2,352 | 633 | 2,714 |
| `clock_skew +5 s` | 176 | 2,359 | 190 | 2,288 |
| `clock_skew -5 s` | 197 | 2,332 | 208 | 2,422 |
| `invalid_shares wrong_root` | 279 | 2,686 | 278 | 2,440 |
| `invalid_shares previous_period` | 190 | 2,365 | 277 | 2,393 |
| `invalid_shares malformed_encoding` | 192 | 2,378 | 317 | 2,408 |
| `invalid_shares random_valid_encoding` | 224 | 2,389 | 237 | 2,390 |
| `withheld_shares all_peers` | 201 | 2,367 | 302 | 2,365 |
| `withheld_shares odd_peers` | 409 | 2,462 | 306 | 2,408 |
| `invalid_votes wrong_root` | 272 | 2,438 | 273 | 2,422 |
| `invalid_votes previous_period` | 521 | 2,714 | 307 | 2,417 |
| `invalid_votes malformed_encoding` | 222 | 2,348 | 257 | 2,398 |
| `invalid_votes random_valid_encoding` | 236 | 2,340 | 219 | 2,353 |
| `withheld_votes all_peers` | 191 | 2,309 | 192 | 2,349 |
| `withheld_votes odd_peers` | 200 | 2,314 | 218 | 2,307 |
| `lying_to_clients no_response` | 157 | 2,292 | 151 | 2,296 |
| `lying_to_peers corrupt_or_stalled_state_chunks` | 166 | 2,300 | 195 | 2,315 |
| `lying_to_peers false_height` | 169 | 2,276 | 220 | 2,292 |
| `lying_to_clients acknowledge_and_drop` | 131 | 2,263 | 182 | 2,319 |
| `lying_to_clients false_rejection` | 133 | 2,289 | 150 | 2,310 |
| `lying_to_clients altered_holder` | 148 | 2,329 | 187 | 2,301 |
| `lying_to_clients other_receipt` | 151 | 2,290 | 176 | 2,306 |
| `lying_to_clients stale_proof` | 153 | 2,288 | 159 | 2,321 |
| `old_disk` | 672 | 2,781 | 387 | 2,402 |
| `corrupt_disk` | 672 | 2,897 | 387 | 2,386 |
| `wipe` | 672 | 3,189 | 257 | 2,316 |
| `replace, with invalid dealings` | 866 | 3,226 | 762 | 2,962 |
| `invalid_signatures and no_proposal` | 898 | 3,063 | 155 | 3,310 |

A run meets only a few leader orders, and [faulty leaders in a row](figures-cluster.md#33-faulty-operators) can exceed the
limit. Earlier runs took **4,304** with four `stale_time` leaders, **4,205** with `send_to_subset` after the test had made
honest leaders abstain, and **5,977** with `flood_repeated_batches`.

An honest operator's `checkpoint_cpu_seconds_total` for one period, in ms (adjacent; random set). It excludes
the operator's own share and proof.

| Period | Median operator | Slowest operator | Target |
|---|---|---|---|
| Healthy | 5; 5 | 7; 7 | |
| The first with 33 invalid shares | 42; 41 | 48; 51 | 100 |
| The costliest later one | 6; 7 | 7; 8 | about 10 |

## Outages

| Outage (adjacent; random set) | First checkpoint after its end | Last late period after its end (limit 10,000) |
|---|---|---|
| All operators restart | 3,536; 3,303 | none; none |
| Exactly 67 are alive, and all restart | 3,434; 3,627 | none; 2,305 |
| Exactly 67 are alive, and one restarts | 1,755; 1,921 | none; none |
| Partition in halves for 10 s; nothing is signed during it | 145; 258 | none; 2,705 |

An earlier run at 5,000/s killed 33 operators, the leader among them, for 20 s (lag 245, proof 2,491), and
later all 100. Operators signed again 4.3 to 7.2 s after their start, under the same group key, and all
300,000 transfers committed.

## Overload

Each run schedules twice the ordering rate. A write waits for the previous one on its receipt, so at most 1 million
are outstanding, and the client honors `Retry-After`.

| | Defaults, 120 s | Ordering rate of 12,000/s, 360 s |
|---|---|---|
| Scheduled; committed per second | 89,600; 23,062 | 24,000; 11,544 |
| Refused calls | 241,000 | 2,000,000 |
| Maximum lag | 2,593 | 800 |
| Refusal of a separate probe, p50, p99 | 6, 95 | 1, 25 |
| Refusal in the driver, which waits for a core itself, mean | 457 | 97 |
| Mean operator memory, MB | 503 from 72 to 96 s, then 501 | 316 from 120 to 240 s, then 324 |

**Periods were late in two harder settings.** With a snapshot every 30 s, the shared disk stalled and lag reached
[**5,729**](fault-matrix.md#overload-that-lasts) (**11,279** without staggered snapshots). On 32 cores without IFMA at 3.5 times their capacity,
three runs had a maximum lag of 2,023, 2,325 and **3,361**.
