# Steps of the operators' clocks

## Problem

When a quorum's clocks jumped ahead for 0.3 s, one block got the future time. Block time never
decreases and voters refuse a block from the future, so the registry halted until that date. The
simulator test `sign_true_periods_after_all_clocks_jump_briefly` shows it with the filter disabled.

## Design

The replica remembers the wall clock's offset from the monotonic clock, and uses the remembered one
while the two differ by over 2 s.

| Question | Options | Choice |
|---|---|---|
| What is a step? | The change since the last reading; the change since adoption | Since adoption. The first lets repeated steps of 1.9 s through. |
| Where is it filtered? | In the node's clock; in the replica | In the replica, so that the simulator runs it. HTTP threads apply the published offset. |
| Which monotonic clock? | `Instant`; `CLOCK_BOOTTIME` | `Instant` stops during suspension, which would look like a step. |
| How are members' times learned? | Block timestamps; a request and a report | Reports. Without a quorum there are no blocks, and a block's age is unknown. Nothing is sent while the clock is in use. |
| Is it a serving restriction? | Yes; only an alert | An alert. The case that matters is all operators at once, and they are still right. |
| The administrator's command | An administrative route; a restart; a signal | SIGUSR2. The port has no authentication, and a restart costs signing time. |

The simulator's false clocks (`clock_skew`, `stale_time`) would have been filtered too, and their
tests would have passed without a fault. A Byzantine core therefore forces the adoption.

## Not covered

- A process adopts the clock at its start. A quorum that starts with a future time still signs it,
  unless [`f + 1` members keep running](../bugs/reviews/open-seams.md#a-future-clock-at-the-start).
- An operator that restarts with the bad time counts as faulty: `f + 1` such members convince the
  others whose clocks have the same error.
- Slewing moves the monotonic clock too.

## A suspended machine beside restarted peers

`resume_with_a_suspended_operator_after_its_peers_have_restarted` is expected to fail. The operator has a confirmed time, sees its
system clock step forward, and hears that time from restarted peers while the other members are silent. It has the same inputs
when one bad time source steps every clock and those peers reboot. Adopting the time then signs future periods, which cannot be
undone, and no other operator is left to prevent it. No rule can tell the two apart, so the halt stays until SIGUSR2.

**Attempt.** After 30 s without a current block, an operator also counted unconfirmed times. The suspended operator resumed, but
`ignore_future_clocks_of_peers_that_restart_during_a_halt`, which gives it the same inputs from a bad time source, then signed a future period. It was undone.
