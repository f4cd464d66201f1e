# An increased timeout outlasted a one-way partition

Found by simulator seed 20009853, which broke Promise 5.

## Symptom

One of ten operators received nothing for 13 s while its own messages arrived. Three faulty members omitted
messages, so views failed and the leader timeout grew to 4.8 s. After the partition, three faulty leaders in a
row had that timeout.

## Cause

Only a silent member could return and so reset the backoff. Round trips did not show the partition either: an
echo is the last `sent_ms` plus its age, so a member that receives nothing kept reporting a short round trip.

## Fix

An echo is omitted once its `sent_ms` arrived more than 1 s ago. A member returns with its first echo after 2 s
without one, as it does with its first message. Both kinds of return share the limit of one reset for each
member, so a faulty member gains nothing that silence did not give it. The encoding is unchanged.

## Options not tried

- Echoes without the age: round trips would include the interval between two `Progress` messages.
- A return at any first echo after an omitted one: a quick restart would use up the member's one reset.

## Test

`replace_faulty_leader_on_time_after_a_one_way_partition` failed before the fix with no checkpoint in 5 s.

## Limits

A one-way partition shorter than about 3 s causes no reset. Neither does the loss of only votes or proposals.
