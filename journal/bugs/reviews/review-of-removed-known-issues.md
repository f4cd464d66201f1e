# Review of the changed tests and of the removed known issues

A model that wrote none of it read the changes since 158b9469, in which the known issues fell from 32 rows to 8. It ran only the tests that this entry gives results for.

## Removed rows

| Row | Verdict |
|---|---|
| Peers replaced during an absence; a slow network in another order of leaders; returning members; a slow signer; a snapshot larger than the blocks; omission of a lane; a handover to later members; a committee proof on a slow link; slow pages; lookups of expired requests; lookups of old blocks | Fixed. Each test has its former steps and limits, and is no longer expected to fail. |
| A fast clock | Fixed for live proofs. `Latest` still names the offset, which is the right answer. |
| A lost `committee.public` | Fixed from version 4. An earlier removal is in no state, so it is an assumption. |
| One `api_url` twice | Fixed, [also for two spellings](../clients/two-spellings-of-one-url.md). |
| One holder's splits | The test moved from version 2 to 4, as a new execution rule requires. The attack now takes a sixteenth of the free quota, and equals honest use. |
| A slow sole holder of history | The threshold moved from 1 to 4 s, and the test's holder takes 3 s. The move of the rest is justified: silence equals a crash. |
| Less than a quorum refuses a read; a release with `f + 1` reachable members | Moved, justified: over `f` are down. Their tests now assert the opposite. |
| A pledge younger than every delay; a wipe beside a faulty peer | Moved, justified: the inputs equal those of a harmless case. |
| Many accounts fill the log | Moved, justified. The row had lost the faulty operators that ignore the limits of accounts, and has them again. |
| A CSV row with two readings | Not fixed, and listed nowhere. It is a correct refusal, and is now with the undetectable cases. |
| A large response at the default timeout | Narrowed: the test's response has no length, and one with a length still gets 64 s. It is now with the undetectable cases. |
| **Members flood an incoming link** | **Restored, with its test**, which still fails with a lag of 3.9 s. Five of 16 are within `f`, and the receiver can tell unrequested data. That no cure is known does not make it undetectable. |

## Changed tests

| Test or model | Change | Verdict |
|---|---|---|
| `sign_on_time_in_every_seed_with_half_of_the_cpu_time` | Its ten seeds have a new name, and 400 are expected to fail | Nothing is weakened, but the product got worse: from 55 ms in 1 of 800 runs to 1.5 s in at least 6. It has a row. |
| `prove_within_three_seconds_in_every_degraded_scenario`, `sign_on_time_with_a_tenth_of_a_core` | More seeds | An expected failure ends at its first failing seed, so these show nothing about their former seeds, 41015 among them. |
| `let_small_batch_wait_only_for_due_batches_of_a_flood` | The limit rose from 46 to 56 batches | Looser, because a first block may now hold six round intervals and not three. The added batches precede the small one's arrival. |
| Three more tests of that allowance, and those of pacing, saturation and late periods | New expected values | They assert the new rules exactly. |
| Tests of omission | Complaints come earlier; the own lane is idle in `run_loaded_rounds` | Stricter for a leader. A slow honest one has 2.5 s and not 5 s for an unreported batch. |
| `commit_no_final_block_above_the_cancellation_of_its_switch`, `bound_the_receipts_of_one_block_and_serve_the_rest_in_order`, `refuse_reads_until_identity_files_name_the_new_peers` | A wait or a filter restores the precondition | The same assertions, or more. |
| `vote_without_answering_until_deferred_terms_arrive` | Votes are now required | It follows the new rule, and every read is still refused. |
| The property tests of `DeadlineBudget` | Up to four slow views, not two | More cases. They also show a weaker promise: after four timeouts only one faulty successor fits. The known issue now says so. |
| Mutations `no-probe-reply-to-newcomers` and `small-window` | A scripted test replaces a simulator run | Both are still caught, but no whole cluster shows their harm any more. |
| The simulator's freezes and clients | A parameter with the former value; new operations | Equal for the former seeds. |
| The checkers | The simulator's accepts `wrong_key` for an act until one has committed; the testbed's accepts any rejection of a swap | Two exemptions, for new operations only. |
| The rebuild from pruning peers, the signing outage, the Byzantine proxies | They wait for their precondition | The same assertions. The outage test now repeats a write after status 429. |
| `assert_statuses` in the tests of serving | It repeats a read after status 429 | Looser: an operator now sheds reads for some seconds after its execution was delayed. Every other status is checked as before. |
| The mocks of the packages | New routes, and no block proof under a virtual clock | The same limits. |

## The measure

`submit_to_block_proof_ms` still ends at a proof under the default rule of freshness, from an operator that is independent of the write's. But that operator was drawn uniformly, and is now a near one that
has been quick for the driver's other calls. A bank with few calls knows less. This change and serving from the last signed block together gave 50 to 90 ms at the median and 80 to 300 ms at p99. The pages now state the choice.

## A bug: the pacer excused empty blocks

While late checkpoints limited the rate, every block counted as full, so no commit passed over a waiting batch. Waits above 600 ms renew that limit. With withheld shares and one honest signer that is 0.7 s late,
a faulty leader could therefore order nothing without a complaint. `complain_about_empty_blocks_while_checkpoints_limit_the_rate` failed before the fix.

A block now counts as full only while commits use half of the voter's limit, or checkpoints are a second beyond their target. A short wait no longer lowers a lasting limit, or the leader could halve it again and again.

| `slow-signer` with a faulty leader, three seeds | Honest leaders replaced |
|---|---|
| Before | 0 |
| Half of the limit | 2, after the faulty leader's pause in commits |
| **The same, with a period for each new leader, and while committed bytes exceed the limit** | 0 |

With an honest leader the rate was 18,600 to 18,900 a second before, and 18,600 to 18,700 after. A faulty leader can still hold the registry at half of a limit while that lasts, and order nothing while checkpoints are over 2.2 s late.

## Model checks

| Rule | Check |
|---|---|
| Voters enforce the pace of checkpoints | It only delays votes, which every search of safety allows. `vote-beyond-checkpoints` plants its removal. |
| Slack | No rule of safety. The property tests bound the lag, and `unbounded-slack` is new. |
| Votes without old terms | The guard's models have no terms, so they describe this state. `serve-without-old-terms` is new. |
| Introductions | **Was missing**: the ancestry model learned a committee only at its own switch. It now does at any time after the handover, in 303,000 states, and refutes a committee without a proof. Both epochs have the same members there. |
