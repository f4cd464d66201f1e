# An increased timeout outlasted the outage

Found by a model that read the backoff. It was first run in the simulator.

## Symptom

Messages took 4 s until the timeout was 9.6 s. The network then recovered under a stalling leader, and the next
checkpoint took 9.7 s.

## Cause

Only quick commits and the return of a silent member restored the timeout. A faulty leader gives neither.

## Fix

Long round trips to all but `f` peers request one reset, which takes place once a quorum is near again.

## Failed attempt

A reset after any fall of the round trip to a quorum. Faulty members can cause that fall while one honest
member stays slow, and `sign_on_uneven_networks_while_faulty_members_only_complain` failed.

## Test

`replace_faulty_leader_on_time_after_a_slow_network`.

## Cost

On a network that recovers briefly, the timeout has to grow one more time.

## Not fixed

If votes were slow while round trips were short, no measurement shows the recovery:
`replace_faulty_leader_on_time_after_slow_votes` is expected to fail. Each faulty member can still reset the backoff once.
