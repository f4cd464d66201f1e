# A receipt's history up to a named height was unavailable in a halt

**Finder.** A model that tested the HTTP API.

**Symptom.** `GET /v1/receipts/{id}/history?last_height=H` got 503, unlike `/v1/changes`.

**Cause.** The check that the receipt exists required a current state.

**Fix.** Only a receipt's absence requires one.

**Cost.** None.

**Test.** `serve_history_of_a_receipt_up_to_a_named_height_in_a_halt`.
