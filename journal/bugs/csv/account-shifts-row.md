# An account with an unquoted thousands separator lost its last digits

**Finder.** A model that attacked the refusal of [shifted rows](shifted-row.md).

**Symptom.** Under `receipt_id,to,note`, with `note` ignored, the row `8,1,042` was accepted as a transfer to account 1.

**Cause.** Without a short row in the file, an account was never joined with the next cells.

**Fix.** `to`, `holder` and `pledgee` are joined if that gives an integer with thousands groups, unless another row shows
that the file keeps its trailing empty cells.

**Cost.** In the other files, a valid account below 1,000 just before a final value of exactly three digits needs quotes.

**Test.** `refuse_account_with_an_unquoted_thousands_separator`.
