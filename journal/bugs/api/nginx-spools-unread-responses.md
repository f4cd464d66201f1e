# nginx stored unread responses on the disk

**Finder.** A model that tested the HTTP API.

**Symptom.** 60 unread responses of one address occupied 290 MiB beside the operator's data.

**Cause.** deploy/nginx.conf buffered bodies in temporary files, so the operator saw each response as read.

**Fix.** It no longer uses temporary files for either direction. Its own 413 and 429 now have the JSON body
and the CORS header of the operator's.

**Cost.** The operator's timeout of 10 s for a body also applies behind nginx. That timeout is now
`overloaded` instead of `malformed_request`, which released clients took for a final refusal.

**Test.** `leave_unread_responses_at_the_operator_and_answer_errors_as_json` in
crates/testbed/src/https/nginx.rs, and `answer_a_body_timeout_with_a_transient_code` in
crates/node/src/http/extract.rs.
