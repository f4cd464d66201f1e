# A restart undid an acknowledged block that intact disks held

**Finder.** A model that tested the operator's procedures.

**Symptom.** All operators lost power right after an acknowledgment, and two of four lost their data. The document declared the last block lost, although the two others had it and had signed it.

**Cause.** A share leaves before the commit record is synced, so those logs held the block only as certified. With a loss or an unknown signed height, the draft took the highest block that a log had committed.

**Fix.** Each report names the block in `signed-block.public`, which is committed. The draft keeps the certified blocks up to the highest such block. The rules of endorsing and applying are unchanged, so the models of the restart still hold.

A second reader found that one false `recorded_hash` could move the base into a later period, so that a checkpoint of the lost chain was not excluded. Half of the members' reports must now
know a committed block in the period of such a base. Among a quorum's reports that includes an honest one, and the signers of an acknowledged block are that many. A faulty drafter can still choose such a base, as in release 0.3.0.

**Rejected.** Excluding from the last logged period: endorsers of release 0.3.0 refuse that start. Requiring the evidence of each endorser: only `f + 1` of a quorum need have signed an acknowledged block.

**Cost.** A certified block that starts a period is declared lost if restored secrets leave it in less than half of the reports. Reports have new fields, so `draft` needs a release that is as new as that of `inspect`. If later signed blocks are lost too and the certified block starts a period, it is still declared lost: the signers of those blocks endorse only if their last logged period is excluded.

**Test.** `keep_acknowledged_block_that_the_logs_hold_only_as_certified` in crates/simulator/tests/serving/restarts/power_losses.rs, and false_reports.rs beside it.
