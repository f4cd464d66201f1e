# Warehouse numbers under `Receipt` moved other receipts

Found by a model that tested the clerk's commands.

- **Symptom:** With the numbers 1001 to 1003 at the ids 1000 to 1002, `transfer-file` moved number
  1002 for a row with 1001 under `Receipt`, and exited with 0.
- **Cause:** `parse_transfers` refused that heading only together with a site, and otherwise read
  ids.
- **Fix:** The heading is refused unless the file also has `receipt_number`, against which each id
  is checked.
- **Test:** `refuse_ambiguous_receipt_heading_without_site` in `crates/book/tests/files.rs`.
- **Cost:** Files with ids under `receipt` need the heading `receipt_id`, as did those of the tests
  and the client benchmark.
