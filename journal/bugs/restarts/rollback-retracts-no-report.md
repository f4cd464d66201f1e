# A recipient that rolls back hides its erased share

**Finder.** A model that attacked [the deferral of a switch](loss-undoes-version-3.md). It is open.

**Symptom.** After a restart under protocol version 2, one recipient without its share ran `d8fc6ec` again. The committee took over and
signed nothing (2 of 2 runs on real processes; older key files stood in for the erasure).

**Cause.** By reading, that release does not withhold its report, so it acts like a Byzantine recipient. After a declared loss, the switch now needs the report of every recipient, so that one hides only its own share. That was not rerun on processes.

**Test.** None of its own. `check_that_honest_recipients_hold_a_quorum_of_shares_after_a_restart` shows the Byzantine recipient,
and is expected to fail.
