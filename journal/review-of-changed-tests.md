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
| Joining complaints in every view | the simulator's `keep_signing_with_slow_votes_and_short_round_trips` |

Sending a report with a batch has no test of its own; only `pace_busy_lane_by_its_link` notices its removal.
The 11.4 s are one operator's first complaint against scripted peers, and no simulated cluster runs that leader.
