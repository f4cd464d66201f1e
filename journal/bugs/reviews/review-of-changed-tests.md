# Review of the tests that changed with flow control

A model that wrote none of the changes compared every test function that changed or was deleted since `a1b678e` in
consensus, simulator, replica, node and testbed. No safety test became weaker. No product code changed in this review.

## Weaker properties

| Property | Before | Now | Action |
|---|---|---|---|
| Complaint about most lanes omitted, without reports | 1.1 s | waits 5 s for reports | documented |
| Omission of one lane | documented as 1.5, 5.5 or 6.6 s | 1.6 to 11.4 s: the delays add up, and eight commits can take over 1.5 s | `bound_omission_by_quick_and_slow_leaders`; documentation corrected |
| Omission of a 190 KB batch at 500 requests/s | 5 s | 12.7 s | documented |
| A small batch behind a flood that is 1 s old | next block | after all due batches | `let_small_batch_wait_only_for_due_batches_of_a_flood`; documented |
| Slow execution excuses an omission | yes | no, so overload can replace an honest leader | documented |
| Refusal of clients while the own batch is omitted | 0.9 s | 2.5 s | already documented |
| Backlog for a single signer | all | 72% | rule already documented |

These rules stay. The leader's order and the voters' deadlines share the due times, and shorter deadlines replaced
saturated honest leaders, so no change would have been small or safe.

A later verdict, by reading: the first three rows are the open bug of `complain_about_every_omission_within_the_deadline_of_a_period`,
with `complain_about_omitted_large_batch_within_the_deadline_of_a_period` for the large batch, and the fifth is that of `sign_on_time_with_a_tenth_of_a_core`. The other three are
scheduling rules; no test shows that they miss a promised deadline.

Two properties still held but had lost their tests, which are restored: the ordering rate under a flood that is 1 s old,
and queueing in a full read pool. The scripted helper `finish_round` waits 200 ms, not 100 ms, but
`propose_at_half_the_pace_near_the_ordering_rate` fails if an idle leader slows down. The simulator's replay of fork
evidence is gone, and a scripted test covers that rule.

## Mutations

Each of 55 mutations disabled one mechanism of consensus, selected at run time in one build. The unit and scripted tests
caught 52. Every new test that a mutation targeted failed under at least one.

| Survivor | Now caught by |
|---|---|
| No 4 s limit on a busy leader's queue | `bound_omission_by_quick_and_slow_leaders` (new) |
| No longer wait for reports after a long round | `wait_longer_for_reports_of_the_last_quorum_after_a_long_round` (new) |
| Joining complaints in every view | the simulator's `keep_signing_with_slow_votes_and_short_round_trips_while_faulty_members_leave_and_return` |

Sending a report with a batch has no test of its own; only `pace_busy_lane_by_its_link` notices its removal.
The 11.4 s are one operator's first complaint against scripted peers, and no simulated cluster runs that leader.

# Review of the tests that changed from `d8fc6ec` to `b33fda0`

A model that wrote none of these changes read every removed line of a test, test helper, simulator check or script, in 63 files.
No existing test became an expected failure or was ignored. Three names are gone, and each has a successor.

## Weaker

| Test | What it lost | Action |
|---|---|---|
| `give_successor_three_of_the_slowest_recent_rounds_…` | Its five cases moved to the second successor. The first had none with moderate or single slow round trips. | Three such cases added |
| The page's "verify a receipt without calling most operators" | Calls for the time no longer count, and have no upper bound. | Restored by the model that fixed the clients |
| The page's age of a proof | It was exactly 0 s, and could now be negative. | The same |
| `decode_cache_of_version_2`, now `decode_cache_of_version_3` | No test opens such a cache and sees it rebuilt. | The same |
| `truncate_input_that_an_error_repeats` | Its path was halved to fit a lower limit of the header, whose refusal has no test. | Added by the model that fixed the node |
| `halt_holder_of_abandoned_block_that_passes_the_restart_by_a_snapshot` | The newcomer now gets the document. | The old case is an expected failure. |
| The mutation `tenfold-window` | Another test must catch it, so no mutation targets `sign_on_time_and_keep_the_rate_under_overload`. | None |

## As strict, or stricter

| Change | Verdict |
|---|---|
| Load tests | Each seed has the median's old bound. The `slow` case keeps its median, and gains a bound for each seed. |
| The simulator's acknowledgments under pruning | An exemption is gone. |
| The restart model | The unmutated search now has the mutant's four blocks. The known halt is an expected failure. |
| Backfill tests | `has_required_history` has the old assertions, and most tests also assert the new `is_history_complete`. |
| Client tests with a stepped clock | The counts and timeouts are unchanged. |
| Refusals in all three clients | They now come for one request. New tests require an unknown outcome if a whole call is refused. |
| Failed writes of secrets | The test still restarts the operator at each failing operation. |
| The history fuzz target | It compares the batches too, and a backfilled certificate with the original grandchild's. |
| A byte-order mark, `receipt_id`, `--proof` to an unwritable path, reads after a start in a halt | They assert a changed behavior just as exactly. |
