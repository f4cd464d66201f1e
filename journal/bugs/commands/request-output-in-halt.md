# `request --output` gave no outcome during a halt

**Finder.** A model that tested the clients.

**Symptom.** It printed only an error, although two operators served the acknowledgment.

**Cause.** It looked up the outcome after a refusal of the proof, but not after a timeout.

**Fix.** It does so after every failure. That can take a second timeout.

**Test.** `report_outcome_of_request_although_no_live_proof_arrives`.
