# `governance` ignored SIGINT and SIGTERM after its acknowledgment

**Finder.** A model that tested the report of an interrupted proposal on real processes.

**Symptom.** While the own node lagged, the command ignored both signals for up to 10 s.

**Cause.** The submission installs handlers for the whole process, and nothing listened after it.

**Fix.** The wait for the node listens too, and reports the height at which the request executed.

**Test.** `interrupt_proposal_that_waits_for_a_lagging_node`.
