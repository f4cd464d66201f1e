# A thousands separator in a receipt id shifts a row

**Finder.** A model that attacked recent fixes on real processes. It is open.

**Symptom.** Under `receipt_id,to,note`, the row `1,042,7` moved receipt 1 to account 42 with status 0, as in `d8fc6ec`.

**Cause.** Only the columns of accounts and decimals are checked for a second reading.

**Not tried.** Checking `receipt_id`, `receipt_number` and `site` in the same way.

**Test.** `refuse_receipt_id_with_an_unquoted_thousands_separator` is expected to fail.
