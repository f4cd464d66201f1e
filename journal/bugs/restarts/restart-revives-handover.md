# A restart made a finished handover pending for good

**Finder.** A model that tested the core on real processes.

**Symptom.** A removed operator showed `handover_pending` again after two of its successors had left.

**Cause.** Their confirmations were only in memory, and it knows no later committee.

**Fix.** `handover.public` stores which parts have finished.

**Test.** `keep_handover_finished_after_a_restart_without_its_successors`.

**Cost.** One more file at a removed operator.
