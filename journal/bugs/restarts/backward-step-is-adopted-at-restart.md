# A restart of the process adopted a backward step of the clock

**Finders.** A model that tested the core. One that read the code suspected the three related faults.

**Symptom.** One bad time source stepped all clocks back, which the running operators ignored. After two of four processes had restarted,
nothing was signed. With a step of 3 s every period was late, and `status` exited with 0.

**Cause.** A restarted process did not continue the time of its predecessor:

- It took the earlier of the witness's time and the system clock, so that a restart would end a future time.
- The witness held the current reading instead of the origin, so steps below 2 s stopped adding up at each restart. Four steps of 1.5 s gave a signature before the end of its period.
- The kept time was not confirmed. Members that restarted in a halt offered it to nobody, and a rebooted operator with a future clock stayed at `witness_missing`.
- The time reached the witness only with a vote, so a restart in a halt undid SIGUSR2.

**Fix.** The witness holds the confirmed origin from the moment at which it changes, and a process of the same boot continues it as confirmed.
A future time ends as at a running operator: by SIGUSR2, by the members' time, or by a restart document.
After a boot, an operator still takes over no later time, which could not be undone. It now reports the difference in `clock_step_ms`, so `status` fails.
A running operator repeats that comparison every 10 s, which also reports a slewed clock, a paused machine and a step below 2 s.
The rules of voting and signing are unchanged.

**Cost.** A restart no longer adopts a correct step backward; SIGUSR2 or `f + 1` members with that time do. Each pair of operators exchanges four messages of under 20 bytes every 10 s.

**Tests.** In crates/simulator/tests/clock_steps.rs, each seen to fail before the fix: `keep_the_time_across_restarts_of_processes_after_a_backward_step`,
`add_up_small_steps_across_restarts_of_processes`, `take_over_the_time_of_members_that_have_restarted_in_a_halt`,
`keep_an_adopted_clock_across_a_restart_without_a_vote`, `report_a_clock_that_leaves_the_members_by_less_than_a_step` and `report_a_clock_that_is_behind_the_members_after_a_boot`.

**A changed test.** One test asserted a documented halt: a suspended operator beside restarted peers waits for SIGUSR2. Their time is now confirmed, so it resumes by itself.
That case asserts the resumption, and the halt keeps its test with peers that have rebooted.
The tests and schedules of a reset of block time ended the future time by restarting the processes. They now send SIGUSR2 afterwards, as step 1 of the runbook does; no assertion changed.

**Not chosen.** Starting from the earlier time, and returning to the witness's once `f + 1` members have it, would have kept that step unnecessary.
A joint restart after a backward step would then still halt the registry, whereas operators that keep a future time only extend periods that a document must exclude anyway.
