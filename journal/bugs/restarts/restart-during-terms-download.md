# A restart during the download of the terms never resumed

**Finder.** A model that tested the operator's procedures.

**Symptom.** Three wiped operators showed the height of the fourth before they had the old terms. All applied a document, and the three then stayed at `syncing`.

**Cause.** No command checked that the state was complete. After the start the three needed a snapshot from before the restart. Their claims named the last executed block, and they could not execute the restart block without a state, so they counted neither as holders nor as members without a log.

**Fix.** `inspect` and `endorse` refuse until a snapshot loads with all its terms. Terms can also be damaged after that check, so a claim now names the last committed block.

**Cost.** None beyond the time of that check.

**Test.** `refuse_report_until_the_old_terms_have_arrived` and `resume_although_most_operators_lose_terms_after_applying` in crates/simulator/tests/serving/restarts/only_copies.rs.
