# Two failing seeds in 100,000

Both failed at commit `4e1ab93`. Each fix has a scripted test that failed before it.

## Seed 98217: a newcomer refused the genesis state

Three of four founders had left before the first snapshot. A newcomer with an empty disk got the genesis
state offered by three honest members, but it counted only founders for agreement, and its fallback took
only signed offers. It waited past `switch_deadline_ms` and became a member without a vote log. When the
faulty founder stopped, the other two members could not commit the block that would let it vote.

| Option | Verdict |
|---|---|
| The fallback also takes the genesis state, which the client computes itself | Chosen. The generated state of a test registry is not computed, so it needs `f + 1` peers, members or not. |
| The switch waits for every newcomer | Rejected: one faulty newcomer could keep a removed member in power. |
| A newcomer votes without passing the fence | Rejected: an empty disk does not show that it never voted. |

A newcomer that misses the deadline for another reason still counts as faulty, and the registry halts
if `f` others stop before it votes. Test: `sync_genesis_state_after_most_founders_have_left`.

## Seed 28659: an operator never broadcast a share

Key generation ended with a backlog of periods, and with two faulty operators among seven every honest
share was needed. Two operators got their keys last, and one of them missed the first requests. Both
combined a period from replies before its timer broadcast their own shares, and the signature cancelled
that timer. The others had to wait for their next request, which was due after the deadline.

An operator now broadcasts its share of a period, if it has not yet, when it combines that period. That
is still at most one broadcast of each share. One that receives the finished signature from a peer sends
no share, and the others get the signature on request. Test:
`broadcast_share_of_backlog_period_that_is_combined_before_its_tick`.

With the new timing, schedule 902 failed like [seed 64497](../../decisions/signing-outages.md): a simulated client asked
only a stopped operator while the others pruned its block. The same correction of the client covers it.

## Seeds 4874 and 88772: an outdated operator first wrote its old snapshot

These two of 100,000 failed at fbef4c1. An operator restarted after its peers had pruned the blocks that
it needed. Its replay found a due snapshot, and the survey of newer snapshots waited for that paced
write: up to 55 s with default parameters. The survey now runs meanwhile, and a chosen offer ends the
pacing. Test: `replace_outdated_state_without_waiting_for_its_paced_snapshot`.

Seeds 0 to 99,999 had five failures at 4e1ab93, two at fbef4c1 and none at 305c12a.

## Seed 557489: pruning cancelled the backfill of unsigned blocks

This one of 100,800 failed at cdd75e4. All five operators pruned. Operator 4 was down and faulty operator 2
withheld its shares, so blocks committed for 100 s without signatures. Then operator 2 stopped, and every
signature needed operator 4. It restarted, caught up to height 68 and installed a snapshot of height 1156.

A pruning operator backfills a gap only while it stores a block below it. The state sync replaced the
`BacklogScan`, and with it the 60 s of retention after an outage. The new scan restores that retention if the
log is long, but it counted 68 blocks against a threshold of 80. Operator 4 pruned them 2.7 s later, before it
had requested a page, so it never fetched heights 69 to 1156. A request in block 73 got three of four shares.

| Option | Verdict |
|---|---|
| The length of the log counts up to the loaded snapshot | Chosen. It delays pruning by 60 s after a long jump, or after a sync to an empty disk. |
| Retain blocks for 60 s after every start | Rejected: an operator that restarts every minute would never prune. |
| The check exempts founders that skipped a block | Rejected: that exemption [hid a planted bug](../../decisions/adversarial-schedules.md). |

Test: `sign_block_of_a_signing_outage_that_a_state_sync_skipped`. Its first version passed without the fix:
with default pages the operator had 800 blocks before the download ended, which exceeded the threshold.

The first guess, that a pruning operator never backfills, was wrong. Two limits remain: an operator with an
empty log fetches nothing below its snapshot, and a backfill that outlasts the 60 s is still cancelled.
