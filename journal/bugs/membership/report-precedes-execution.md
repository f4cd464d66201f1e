# A recipient counted toward a switch before it knew that its share was erased

**Finder.** A model that read its own [voting rule](../restarts/loss-undoes-version-3.md).

**Symptom.** In the model check, a committee without shares took over. In the simulator, an operator reported a height after a restart block that it had not executed.

**Cause.** The report follows the committed block, but the check of the share reads the executed state, which may precede the ceremony.

**Fix.** An operator reports height 0 from the commit of a restart block until its execution.

**Test.** `report_no_height_between_the_commit_and_the_execution_of_a_restart`, and the mutation `ReportBeforeExecution`.

**Cost.** Nobody fetches blocks from it in that interval.
