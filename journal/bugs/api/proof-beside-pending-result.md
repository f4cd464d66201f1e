# A block proof came beside a pending result

**Finder.** A model that tested the HTTP API.

**Symptom.** `POST /v1/requests/block-proof` with a short `wait_ms` returned a proof and the status `pending`.

**Cause.** The block was signed between the two waits.

**Fix.** The proof is read only if all results are acknowledged.

**Cost.** None.

**Test.** `return_no_proof_beside_a_pending_result`.
