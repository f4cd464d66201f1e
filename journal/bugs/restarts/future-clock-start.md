# A quorum that started with a future clock signed future periods

**Finder.** Documented as a limit, and shown on real processes by a model that tested the operator's tools.

**Symptom.** 3 of 4 operators restarted with clocks 100 s ahead. They signed future periods, and the
registry halted once the clocks were corrected. The seller's proof verified as fresh 100 s after the sale.

**Cause.** A running operator ignores a step, but a new process adopted the system clock.

**Fix.** While current blocks confirm the protocol time, the node stores it in `clock.json`, relative to
`CLOCK_BOOTTIME` and with the boot id. A process of the same boot starts from that time if it is earlier
than the system clock, and then treats the difference as any other step. A later time is not restored, so
that a restart still ends a future time. The rules of voting and signing are unchanged.

**Still open: a reboot.** A rebooted operator has no evidence of its own: a clock that is 100 s ahead looks
like a power loss of 100 s. Up to `f` members that report an earlier time may all be faulty. Waiting for
them, which was considered, would let one faulty member keep the registry halted after every power loss of a
quorum; a bounded wait only delays the future block. With `f + 1` running members, their time is taken over
as before.

**Cost.** A restart no longer adopts a correct step forward; SIGUSR2 or `f + 1` members with that time do.

**Test.** `keep_the_time_across_a_restart_of_the_process` in crates/vidalia/tests/cluster/runbook/clock.rs
fails without the fix. `keep_the_time_across_a_reboot` is expected to fail.
