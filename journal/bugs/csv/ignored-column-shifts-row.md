# A number in an ignored column shifted a row

**Finder.** A model that attacked the refusal of [shifted rows](shifted-row.md).

**Symptom.** Under `receipt_id,price,to,note`, the row `7,5,401,42` sent the receipt to account 401 instead of 42,
with status 0.

**Cause.** `find_shift_error` joined cells only from a known column on.

**Fix.** An ignored column is joined like a quantity.

**Cost.** More valid rows have a second reading, and need quotes.

**Test.** `refuse_row_that_an_ignored_column_shifts`.
