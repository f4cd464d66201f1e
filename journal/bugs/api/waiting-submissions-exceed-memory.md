# Waiting submissions took memory outside the budget

**Finder.** A model that tested the HTTP API.

**Symptom.** One address added 1.5 GiB to an operator with requests of 191 KiB that waited for 30 s.

**Cause.** The handler released the body's reservation, but kept the parsed request until its wait ended.

**Fix.** One function owns the body and the parsed request, and returns only the status and the id.

That left 160 KiB for each call in the buffers of its connection, so the read buffer is now 16 KiB instead of
64 KiB. 4,000 waiting calls then added 197 MiB.

**Cost.** A request header is limited to 16 KiB, so `truncate_input_that_an_error_repeats` now sends a path of
15,000 characters instead of 30,000.

**Test.** `release_the_body_of_a_submission_before_its_wait` in
crates/vidalia/tests/cluster/address_limits.rs, whose 500 calls added 217 MiB before the fix.
