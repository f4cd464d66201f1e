# A cancelled switch in restored data replaced the record of the next committee

**Finder.** A model that tested the [cancellation of a switch](lost-newcomers-block-governance.md), which introduced the bug.

**Symptom.** Switch A was cancelled, and the committee of switch B took over. Three members restored data in which A was ready, and declared a loss.
The newcomers of A confirmed that restart, and two committees signed every period.

**Cause.** `successor.public` was ordered by epoch alone, which A and B share.

**Fix.** The record also holds the restart number and the attempt of the executed state, in what was zero padding of the unreleased format 2.
No earlier record replaces it, and nothing does at a restart block. A member votes for a final block only if the file has exactly its attempt.

**Test.** `keep_record_of_later_attempt_after_restoring_a_cancelled_switch`. The model of the handover refutes both weaker rules.

**Cost.** The block after a restart block is never the final block of a change of members.
