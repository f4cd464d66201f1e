# The gateway refused a committed submission whose upload stalled

**Finder.** A model that tested the clients.

**Symptom.** The repetition of a committed submission got 400 `malformed_request` after a stall of 10 s, at which the example programs end their job.

**Cause.** A timeout or a failure of the upload was mapped to the code of an invalid body.

**Fix.** Both get 503 `unavailable`, which asks for a repetition.

**Test.** `ask_for_repetition_after_an_incomplete_upload` in crates/gateway/src/endpoint.rs.
