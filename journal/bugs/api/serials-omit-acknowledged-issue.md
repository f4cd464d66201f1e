# A paused operator denied an acknowledged serial

**Finder.** A model that tested the HTTP API.

**Symptom.** `GET /v1/sites/{id}/serials` gave a signed `not_found` 1.6 s after the acknowledgment of the issue. `POST
/v1/sites/{id}/proofs` has the same search.

**Cause.** Both required only a checkpoint of the last 5 s, and then called a serial that the latest state lacked not
issued.

**Fix.** Before the listing denies a serial, it waits for a block that follows the call. The proofs search the state of
their checkpoint, and their error names that period.

**Cost.** A denial of the listing takes 500 ms, and becomes 503 in a halt.

**Test.** `deny_no_serial_without_a_recent_block` and `name_the_period_up_to_which_a_proof_lacks_a_serial`.
