# A price with a currency sign shifted a row

**Finder.** A model that attacked the refusal of [shifted rows](shifted-row.md).

**Symptom.** An unquoted `$5,401` in an ignored column moved or pledged the receipt to account 401, with status 0.

**Cause.** Without a short row in the file, cells were joined only if the whole text was a number.

**Fix.** A sign or currency is removed before that check.

**Cost.** The first version [refused valid codes](code-column-refuses-valid-file.md).

**Test.** `refuse_row_that_a_value_with_a_currency_shifts`.
