# Saturated machines signed late

Found by models that measured 100 operators on one machine. The simulator shows it with 7 operators that
have 0.3 or 0.4 cores each, under 30,000 or 80,000 transfers a second.

## Symptom

With no Byzantine operator, 16 of 24 runs had a late period, and the longest lag was 4.8 s.

## Cause

The window holds one second of the configured ordering rate, which was over six seconds of work there. Blocks
grew to match, and each vote waited for the write of such a block beside their verification and execution.

## Fix

An operator shrinks its window and its backlog in proportion when a vote's write takes over 120 ms longer than its quickest recent one,
and lets them grow back. No period of the 24 runs was late, and the longest lag was 2.2 s.

## Failed attempts

Shrinking the window when execution is behind left lags of 4.6 s. Together with the rule for writes it gained nothing,
and lowered the rate under overload. Halving the window at each slow write failed `sign_on_time_and_keep_the_rate_under_overload`
in one seed. Thresholds of 150 and 200 ms left lags of 3.2 to 3.4 s. With an unchanged backlog, slow
operators kept more requests waiting: 7 of 24 seeds of the `slow` case had a proof p99 above 4 s, against 3 before the fix and 1 after it.

## Test

`sign_on_time_with_half_of_the_cpu_time_that_the_load_needs` and
`shrink_window_after_an_unusually_slow_write_but_not_on_a_constantly_slow_disk`. The runs with 100 real operators were not repeated.

## Cost

The six cases committed between 11% less and 12% more. More requests expired in five of them.

## Not fixed

With a tenth of a core, periods are still late: `sign_on_time_with_a_tenth_of_a_core` is expected to fail.
Overload still replaces honest leaders.
With 0.3 cores, 2 of 48 further runs had a lag of up to 3.3 s: `sign_on_time_in_every_seed_with_half_of_the_cpu_time` is expected to fail too.

| Attempt, with a tenth of a core | Longest lag in four seeds | Cost |
|---|---|---|
| Unchanged | 4.6 to 9.6 s | |
| The window shrinks to a hundredth | 2.9 to 9.4 s | |
| It also starts there | 2.7 to 3.4 s | On healthy machines, the proof p99 of a load just after the start rose from 2.4 to 9 s |
