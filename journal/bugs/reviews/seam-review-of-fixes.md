# Review of the fixes and the acknowledgment path

A model that did not write the code made this review. It is no outside audit. It covers the fixes of
[seam-reviews.md](seam-reviews.md) and [seam-review-of-messages.md](seam-review-of-messages.md), and
the changes to complaints, lanes and the combiner, from fb37740 to aa08902. It did not read
`ShareSet`, admission, execution or the transport.

A faulty leader could omit every request without being replaced, and `f` members could prolong a halt
on a slow network. Both are fixed. The review found no way for `f` operators alone to stop signing,
crash an operator, take or lose the key, or obtain a wrong signature. No other model has read its
fixes.

## Findings

| Finding | Evidence before the fix | Fix and test |
|---|---|---|
| With `f` faulty members, a leader stays while one honest operator does not complain. The leader could restart that operator's omission deadlines for ever, by sending more than eight commits at once. If the operator's round trips extend its deadline for commits, a pause just above the timeout sufficed too. Checkpoints continue, but no request is ordered, not even the leader's removal. | One scripted operator did not complain in 12 s with either method; the deadline is 1.8 s. The test sets the execution time of a burst to 30 ms. No whole cluster was run. | Deadlines stop restarting once a batch has been held for 10 s of the view. `complain_about_omitted_lane_although_commits_arrive_in_bursts`, `complain_about_omitted_lane_although_commits_pause_within_their_deadline` |
| A view whose leader was silent at its end counted as no timeout. If the network delivers in bursts, faulty members end each view between two bursts, so the timeout hardly grows. | With a burst every 1,100 ms, the first checkpoint took 43 s with 7 operators, 91 s with 16 and 123 s with 31. After the fix it took 22, 18 and 17 s. Each is one simulated run. | The view counts once its leader is heard again, unless a fresh commit came first. A crashed leader still costs no backoff. `sign_on_uneven_networks_while_faulty_members_only_complain` |
| Each member's last `Progress` was kept with `echoes_ms` of any length. | By calculation, 33 members could occupy 528 MiB. | A longer list than the committee is not stored. `store_no_progress_with_more_echoes_than_members` |

Two other fixes of the first were rejected by reasoning. If an operator ignores its backlog once
`f + 1` members complain, the leader sends its bursts to groups of `f` in turn. If the deadlines pause
instead of restarting, honest leaders may be replaced under overload.

## Suspicions dismissed by reading

| Suspicion | Reason |
|---|---|
| A minority makes honest proposals lapse for ever. | Only an applied proposal closes others. Each needs `f + 1` honest approvals and is applied once. |
| Faulty members confirm the wrong time of a restarted operator. | That needs its own vote and a committed block within 1 s of its clock. |
| Silent members keep the checkpoint backfill incomplete, and so prevent a removal. | A gap takes about 3.5 s with a quorum of answers, and repeated requests do not count. A signing outage adds one gap in 22 s. |
| Short pages or false claims postpone the end of a gap for ever. | Its deadline never increases, and the timeout counts from the first survey. |
| A catch-up response or a download's completion still reaches a missing entry. | Only a complete verdict completes a block, and each completion follows a counted job. |
| A peer plants a certificate that mismatches the log's last block, so a restart discards the state. | Commits and the backfill store only a certificate that names the block's hash. |
| Raising the lock at a long commit prevents votes. | A refusing voter sends its highest certificate, on which the leader opens again. |
| `f` members move the combiner, overflow its term or grow its queue. | A term needs an honest request, and the queue is cleared after 400 ms without a delivery. |
| The cache of verified requests accepts a forged signature. | Its secretly keyed fingerprint covers the signature, and only a successful check inserts it. |

## Limits that remain

- Each faulty leader can omit requests for about 12 s.
- The timeout grows to 16 times the configured one, and a view must open within a third of it. With the
  default, one-way delays above about 1.6 s therefore stop most views: 7 of 8 simulated cases with
  1.7 or 2.3 s on all honest links had no checkpoint in 120 s. They ran before the second fix.
- An operator with a confirmed time whose monotonic clock has stopped, as in a suspended machine,
  needs `f + 1` confirmed peers. If those have restarted and cannot vote without it, it needs SIGUSR2
  or a restart. This is by reading.
- The table of copies forgets a request after one to two seconds of the ordering rate. A faulty lane
  can then defer it again with another copy. This is by reading.
