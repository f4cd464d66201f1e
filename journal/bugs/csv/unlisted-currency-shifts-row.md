# A price in another currency shifted a row

**Finder.** A model that attacked the refusal of [shifted rows](shifted-row.md).

**Symptom.** An unquoted `MXN 5,401` or `5,401 USD` in an ignored column moved the receipt to a wrong account, with
status 0.

**Cause.** The [fix for codes](code-column-refuses-valid-file.md) knew 12 currencies, and only before the digits.

**Fix.** Any three capitals and any currency symbol count, also after the digits.

**Cost.** A valid `LOT 12,401` needs quotes.

**Test.** `refuse_row_that_a_currency_suffix_shifts`.
