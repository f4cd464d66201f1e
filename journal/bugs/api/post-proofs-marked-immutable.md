# POST proofs were marked immutable

**Finder.** A model that tested the HTTP API.

**Symptom.** `POST /v1/proofs?period=P` and two similar routes answered with `public, immutable`.

**Cause.** The header depended on `period` alone.

**Fix.** It also depends on whether the URL names the subject.

**Cost.** None.

**Test.** `mark_only_a_get_of_a_named_period_as_immutable` in crates/node/src/http/proved/tests.rs.
