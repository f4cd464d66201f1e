# Backoff resets and replayed fork evidence

A [review](../reviews/seam-review-of-messages.md#limits-that-remain) left two ways for faulty members to stop
progress. Both were first narrowed; the last two sections have the later fixes. All numbers are from single simulated runs.

## Backoff resets

A member's return restored the configured leader timeout, whether or not that timeout could succeed.
The reset now waits until the round trip to the nearest quorum is at most `0.4 T`, the longest for
which deadlines allow. Faulty members cannot raise that round trip once all honest ones are reachable,
so they cannot prevent the reset after an outage.

The table gives the longest time without a checkpoint among 4, 7 and 10 operators, whose faulty
members complain, leave and return. `keep_signing_on_a_slow_network_while_faulty_members_leave_and_return`
runs the row for 400 ms, and failed before the change. The column "After" also includes commit 2abe2c0.

| One-way delay | Before | After |
|---|---|---|
| 110 ms | 2.5, 2.2, 2.1 s | the same |
| 200 ms | 3.5, 3.3, 4.0 s | 3.0, 3.3, 4.7 s |
| 400 ms | 35.0, 63.9, 15.1 s | 16.1, 13.9, 13.1 s |
| 800 ms | 50.2, 84.9, 136.2 s | 26.1, 23.9, 23.1 s |

The review's 123 s for 10 operators at 400 ms did not recur in this test.

| Rejected on paper | Reason |
|---|---|
| One reset for each operator, not for each returning member | A faulty member uses it up before the honest ones return. |
| A reset that lasts for one view | Each pair of members still ends one view, which is quadratic too. |

By reading, resets remain possible where the measured round trip is short and rounds are slow: only
`f` honest members are distant, the delay is in processing, or round trips have risen above the 2 s
beyond which samples are dropped. With round trips above `0.4 T`, a timeout that an outage raised now
falls only by decay or by quick commits.

## Replayed fork evidence

Owners that restart together reuse the sequences of their unordered batches. A faulty member kept
those batches and released them as evidence one at a time. The penalty slowed the lane, which kept the
remaining evidence within the window of 64 sequences.

Evidence now starts a penalty only until 1 s after its sequence commits. Later evidence still excuses
an omission, so a voter does not blame a leader that received it in time.

The table gives the time for which an honest lane refused requests, among 4 operators, after stalls of
0.6 and 3.2 s before the restart. `double_no_penalty_when_evidence_of_committed_forks_is_replayed` runs
the first row, and failed before the change. Its first bound, 1 s, was a wrong guess; it is now below 2 s.

| The member sends the evidence | Before | After |
|---|---|---|
| Every second, once all sequences have been reused | 6.0, 48.0 s | 1.2, 0 s |
| Once, within 200 ms of each reuse | 3.0, 15.8 s | the same |

**The second row stayed open.** Such evidence equals that of a faulty owner. By calculation, a member
that times each of 32 lost batches well closes a lane for about 8 minutes.

| Rejected on paper | Reason |
|---|---|
| No penalty after the commit at all | A distant voter outside the quorum reports a real fork after the commit. |
| One penalty for 32 sequences, or no doubling within them | A faulty owner forks the other 31 batches at little cost. |
| A penalty only after a slow round | Forks that make only `f` honest voters fetch would cost nothing. |

To close it, an honest owner must never sign two batches for one position. That needs a restart counter
in `BatchHeader`, which is a stored format, or a sync of each batch before it is sent.

## Syncing each batch before it is sent

In `fork_no_honest_lane_after_a_joint_restart`, stalls of 0.6 and 3.2 s gave 9 and 25 forks, and lanes refused requests for
6.6 and 19.2 s of 20 s. With the sync there is neither. It costs one more `fsync` in each round, and about 9 ms of the
simulated acknowledgment p50. Its cost for 100 operators on one disk was not measured.

A restart counter was rejected on paper. It needs a second signature on each batch, and a faulty owner can raise it for
every fork. Since honest owners no longer fork, the penalty starts at 16 s instead of 1 s. Batches that
release 0.1.0 sent just before the upgrade are not in its log, so that one restart can still fork a lane.

## Slow rounds and long delays

With votes delayed by 800 ms and short round trips, resets kept 4, 7 and 10 operators without a checkpoint for
21.5, 57.0 and 113.8 s. One reset operator and the faulty ones are `f + 1`, which all others joined. They now join only in
the first 20 views after a commit, and all three gaps are below 20 s. Removing the rule would bring back the failure of
[seed 42015](../../decisions/simulator.md). By reading, `f + 1` simultaneous resets still end views, which faulty members can cause about `2 f` times.

Four of five cases with one-way delays of 1.7 to 4 s had no checkpoint in 400 s. All five sign now that the timeout can reach 128 times
the configured one. That needs a long measured round trip, so an outage on a quick network still leaves at most 16 times.
