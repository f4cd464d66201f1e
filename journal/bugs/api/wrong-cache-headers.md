# Three kinds of response lacked `no-store`

**Finder.** Models that tested the HTTP API and recorded client histories.

**Symptom.** The OpenAPI description had no `Cache-Control`, the stream had `no-cache`, and a signed answer for a named
period was `immutable`.

**Cause.** Two handlers set nothing, and `sign_answer` applied the inner headers after its own.

**Fix.** All three set `no-store`.

**Cost.** None.

**Test.** `forbid_caching_of_the_description_the_stream_and_signed_answers`.
