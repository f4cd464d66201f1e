# `transfer-file` guessed among receipts with one number

Found by a model that tested the clients.

- **Symptom:** After other software had issued `0017` (900 t) and `17` (5 t), the row `17` moved the
  900 t with status 0.
- **Cause:** `IssuedNumbers` kept the first receipt of a number and dropped the others.
- **Fix:** It records repeated numbers, also in its cache, and a row with one is refused unless it
  has an id.
- **Test:** `refuse_transfer_by_number_that_site_has_repeated` in
  `crates/vidalia/tests/cluster/reruns.rs`.
- **Cost:** Such rows need `receipt_id`, even if only one of the receipts is active.
