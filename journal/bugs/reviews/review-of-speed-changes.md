# Review of the speed changes since `70071f00`

A model that wrote none of the code read these changes in about 25 minutes. It is no outside audit.

## Batch verification with AVX2

No difference in the accepted set was found.

| Question | Verdict |
|---|---|
| Limb bounds and carries | Each formula was recomputed. The tightest bound is 19 times a limb of magnitude 3: 57.6 of 64 times 2^26. Bounds do not depend on the data. |
| `unsafe` | The detection of AVX2 guards the one entry. The assembly reads one element of a borrowed array, at an index that the compiler checks. |
| Encodings | An unreduced `y`, either sign of `x = 0` and points of small order are accepted, and `S` must be canonical, as in ZIP 215. The sum is multiplied by the cofactor. |
| Coefficients | 128 bits from ChaCha20, with a seed that derives from the process's entropy. A job reuses its seed for the parts of a failed batch, which were fixed before the first verdict. |
| Table of keys | A hint is read once and checked against the curve equation, and the sign comes from the key. Colliding keys can only cause misses. |

The test at the limb bounds compared the field code with itself. Three tests were added, and pass at optimization levels 1 and 3:

- 40,000 products and squares of extreme limbs against double-and-add on integers.
- 200 sums of points with extreme limbs and digits against `curve25519-dalek`, with and without hints.
- A key and its negation, which share a hint, on two threads, against single verification and the other two backends.

Release `d3630c21` has those two backends, in the same library versions. The processor had no IFMA, so that library ran its portable code, and its IFMA code was not compared.

## Voting, signing and leader changes

No rule for votes, locks or commits changed. Combiners, relays, holds and deadlines decide only who gets a message and when. The one new predicate in `guard`, `is_snapshot_confirmation`, is in the handover search, with two refuted mutants.

| Report | Verdict |
|---|---|
| `execution_delay_ms` | **Fixed.** With 33 reports of 0, the median of 99 was the 17th shortest honest delay, so up to 50 honest operators with a delay of `0.4 T` refused clients. The reference is now the `f + 1`-th longest report, for which a false 0 equals silence. The old test had four members, where the two rules coincide. |
| `is_saturated` | False reports alone have no effect. Beside one saturated honest member they limit admission to the processed rate, as the silence of the same members does. |
| `BatchWait` | It counts only up to the excess of a round that the leader has timed itself, and the hold has a limit. |
| Round trips | They count up to the nearest quorum, so false ones only shorten deadlines. |
| Slack | A faulty leader can raise later deadlines for 30 s by being slow. That is no report, and `docs/guarantees.md` states its cost. |

## Changed tests and removed known issues

| Test | Verdict |
|---|---|
| `sign_current_block_without_delay_during_lookups_of_old_blocks` | **Weakened.** A new wait of 300 ms let the signature arrive before the request that lookups delay. With the old timing they add 140 ms, and if every combiner fails 380 ms, as before. The case is far rarer now, but it has its row and an expected-to-fail test again. Lookups and current blocks still share one request in 300 ms. |
| `sign_on_time_in_every_seed_with_half_of_the_cpu_time` | **Weakened** from 400 seeds to 10, while its row lost this case. Of all 800 runs, with the new rule for shedding, one was late: 3,055 ms in `overload-frozen` with seed 339. The next was 2,876 ms. The row names the case again. The seeds were not restored: they take 7 minutes on six threads, and any change moves the late one. |
| `sign_with_the_last_share_and_bound_traffic_while_it_is_late` | It replaced a test of all 21 honest operators and checked one; **restored**. Its limit of messages tripled with the combiners: 112 a second were measured. |
| `fail_on_full_disk_and_resume` | The new capacity is justified, because packed snapshots no longer filled the disk. The limit is **tightened** from three quarters of the snapshot to two thirds; 55% were measured. |
| `check_fork_adoption_after` | Sound. Without its new pause, the checker reports the intended fork of three restored machines before the test begins. |
| The model's withdrawal of a deal | Sound. It allows a second withdrawal; a commit after any withdrawal is still a violation, by `ended_ids`. |
| The count of fault kinds | Sound. Lies about block proofs come on top of the same two to four kinds. |
| The handover search under `LossOverridesFinalBlock` | Sound. Only that mutant skips the new property, so that it must still reach a fork. |
| The page's 34 operators for the time | Sound. A block proof needs no time, and the limit of 12 operators now covers every path. |
| `replace_faulty_leader_on_time_after_an_outage_in_which_it_left_and_returned` | Sound. The notices only reach the precondition, and the deadline is the same. |
| The other order of leaders; omitted messages | Sound: the same seeds and limits. |
| The buffers, handshakes and calls of many addresses; the leader's holds | They follow new mechanisms. One address now gets half of the burst of handshakes, and the holds have more cases. |
| Deleted tests of the combiner's term and of the two pacers | Their mechanisms are gone, and the replacements have the same cases or bounds. |
