# A starved voter kept its clients

Found by a model that tested the limits on seven processes.

## Symptom

A voter that every quorum needed spent up to 37% of its CPU time on clients, and about half of its capacity committed.

## Cause

Only a delay of execution started the shedding, but execution has priority over verification. The shedding also ended after 500 ms, and clients returned at once.

## Fix

[A decaying peak of both delays](../../decisions/members-that-vote.md) decides, and [clients stay away](../../decisions/clients-under-overload.md).

## Test

`shed_clients_while_only_the_own_verification_is_behind`, which was expected to fail, and the tests of `work_delay.rs`.

## Cost

After a long delay, such as a catch-up, an operator refuses clients for up to 3.3 s instead of 0.5 s, if enough peers have spare time. With `f` silent members, the slowest `f / 2` can shed, not `f`; false reports of spare time let up to `1.5 f` slow members shed.
An operator that paused for 0.8 s in every 6 s refused 46% of proof calls instead of 16%, in the first form, which shed for up to 4.4 s.
