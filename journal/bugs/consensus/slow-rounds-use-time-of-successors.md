# Slow rounds used the time of later successors

Found by a model that calculated the probability of a late period under load.

## Symptom

With slow rounds, three or four faulty successors fit into a period instead of five, so a leader failure made
it late with probability 0.28% to 0.96% instead of 0.08%. In a scripted test, the seventh leader began
3,590 ms after the period's end. The simulated reference machines did not show it: six stalling leaders gave
at most 2,827 ms with 19 and 25 operators, at 30,000 and 45,000 transfers a second.

## Cause

Slow rounds could postpone a complaint to 1.5 s after the period's end, however many leaders were still to come.

## Fix

They get only the time that the remaining successors do not need: until 750 ms for the leader, and 375 ms more
for each view that has ended. A successor of a crashed leader thus keeps most of its extension. The first version
forgot the delay of one round of complaints, and the test showed it.

## Test

`leave_time_for_an_honest_successor_after_six_stalling_leaders_despite_slow_rounds`. The test of a successor's
three slow rounds keeps its old values for the second successor, and has new ones for the first.

## Cost

Measured with the first version, whose limits were 45 ms later: in 42 runs of seven loaded cases with 16 operators, two honest
leaders were replaced instead of one, and that run's proof p99 rose from 4.5 to 7.1 s. No lag grew by more than 150 ms.

## Not fixed

Seven faulty leaders in a row still make a period late: `sign_on_time_despite_seven_stalling_leaders_in_a_row`
is expected to fail. A stalling leader looks like a slow honest one until its deadline, so skipping several leaders
in one complaint does not help, and 34 turns in 3 s would leave 88 ms for the four message delays of each.
Giving a successor 45% or 10% of the timeout instead of 55% passed that test, but ten stalling leaders among 31 still gave lags of 6.3 and 3.04 s
instead of 7.1 s. Honest successors [already miss 55%](../../decisions/slow-successors.md) on real machines, although none did in nine simulated runs.
With 1% packet loss, six stalling leaders gave 3,043 and 3,051 ms, where one of the two runs had given 3,988 ms before.
