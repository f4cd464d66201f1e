# Liveness limits that have a test but no fix

Found by a model that read the documented limits. Each now has a deterministic test that is expected to fail.
Fixes for three of them, and for a timeout that outlasts slow votes, were built and not kept.

| Limit | Why it stays | Test |
|---|---|---|
| A newcomer with an empty disk misses the switch, and `f` members stop before it votes. The registry halts although the newcomer runs. | An empty disk does not show that it never voted. Leaving it out of the committee would change an execution rule. | `sign_with_newcomer_that_starts_after_the_switch_while_one_member_is_down` |
| A faulty leader omits a lane for 5.6 s or more. | The 4 s of queueing and the 5 s for reports keep saturated honest leaders from being replaced. | `complain_about_every_omission_within_the_deadline_of_a_period` |
| An owner loses its log while only a faulty peer holds its last batch. It signs that sequence again, and its lane is closed. | No honest member knows the batch, and a lane cannot skip a sequence without a new format. | `keep_lane_open_after_a_wipe_if_only_a_faulty_peer_has_the_last_batch` |

## The late newcomer

**Attempt.** An operator without a log and without `signed-block.public` counted as one that has never voted. The test
passed. But a member that had voted for 8 s, and was then set up again from its first secrets, also voted at once: the
others had restarted, so none had evidence of its votes. Without the change it abstains. The attempt thus trades a halt
for a possible second vote in one round.

**Why peers cannot decide it.** Let A and B run, C be unreachable, and N have an empty disk. In one history N has never
run. In another, N has committed a block with B and C that A has not seen, has lost its disk, and B lies or was restored.
A and N receive the same messages in both, so a rule that resumes in the first forks in the second. Only a record at N
separates them. That record is the log which `init` creates, so a newcomer that keeps its `data/` is not affected. A
second record among the secrets would return with any copy of them that precedes the first start.

## A faulty leader after slow votes

`replace_faulty_leader_on_time_after_slow_votes` delays votes by 4 s until a stalling leader has a timeout of 9.6 s.
The table has the time from the end of that delay to a checkpoint; the limit is 5 s.

| Rule | The test | The delay ends 1 s later | The leader hides its opening from one member | Votes always take 6 s |
|---|---|---|---|---|
| Unchanged | 9.7 s | 8.7 s | 9.7 s | a checkpoint after 34 s |
| Under an increased timeout, votes go to all members, and a quick quorum of them restores it once | 1.9 s | 8.7 s | 9.7 s | not run |
| Beside short round trips, the timeout grows only to 4.8 s | 4.9 s | 3.9 s | 4.9 s | none in 600 s |

Both would pass the test, and neither is a fix. The first depends on the faulty leader's cooperation, and the second turns
a late period into a halt. Until its deadline, a voter sees the same from a stalling leader on a healed network as from an honest one whose
votes are still on their way. A fix needs a measurement of the votes' path that no leader controls, which is a new peer message.

While votes stay at 800 ms and three of ten members only complain, leave and return, the longest gap in signing is 18 s in one seed and 23 s in the next.
[That gap](../consensus/slow-votes-interrupt-signing.md) has since been traced and shortened.

## The omitted lane

**Attempt.** 1.4 s for reports instead of 5 s, and 2 s of queueing instead of 4 s. The longest omission fell from 11.4 to
4.4 s. In 30 simulated runs of ten loaded cases with 16 operators, 21 honest leaders were replaced instead of 20. But in
four scripted tests an operator then complained about an honest leader, among them
`count_batch_as_omitted_only_from_when_quorum_reports_it`. The 2 s had also [been given up](../../decisions/flow-control.md#a-saturated-leader-and-bursts)
after runs on 100 machines, which could not be repeated. Clients avoid an omitted lane, and cannot avoid a leader change.

## The lane of a wiped owner

**Attempt.** The first evidence in 256 s only limited the lane to one batch in a block, and the second closed it. The test
passed, and the mean proof p99 of eight runs with equivocating lanes rose from 3.41 to 3.45 s. Six scripted tests
failed: for example, a new leader no longer passed on the evidence, and a forked lane kept its part of the window.
An owner that has lost two batches forks two sequences and would still be closed. Its evidence equals that against a
faulty owner, so every tolerated fork is also one that each faulty lane gets.

## The member whose peers were all replaced

**Experiment.** With the simulator's network changed to admit any operator that dials, the member rejoined and the removed one erased its share, so only
the admission is missing. That change is no fix: a real stranger could claim any id. No handshake was built.
The successors would have to prove their membership under the group key within the handshake, which now
refuses every unknown key before it reads a message.

## Rejoining without a known peer

A fix is possible, because the group key outlives the committee and the successors dial the absent operator.
Two variants were tried in the simulator's network, where the absent operator learned each stranger's true id for free:

| The absent operator | Member rejoins | Removed operator erases its share |
|---|---|---|
| Receives from strangers, and can send to one | yes | no |
| Also broadcasts to them | yes | yes |

So the replica needs no change. Neither variant was kept, because the real transport derives the id from a known key. With an id
that a stranger merely claims, anyone could send the messages that only the connection authenticates, such as reports of the time.
A safe version needs a hello with a proof of the committee under the group key, and a limit on its pairings. That was not built.
