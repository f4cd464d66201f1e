# A thousands separator in a receipt id shifted a row

**Finder.** A model that attacked recent fixes on real processes.

**Symptom.** Under `receipt_id,to,note`, the row `1,042,7` moved receipt 1 to account 42 with status 0, as in `d8fc6ec`.

**Cause.** Only the columns of accounts and decimals were checked for a second reading.

**Fix.** Every column is checked for an integer with thousands groups, except the five whose values have none: `commodity`,
`grade`, `unit`, `issue_date` and `status`. That also covers receipt numbers, sites, serials and final included columns.
A receipt id is not joined if the row then loses its serial, because `100,500` is an ordinary id and serial in an export.

**Cost.** A valid `1,401,7` under that header has the same form as a shifted row. It needs quotes, unless another row
shows that the file keeps its trailing empty cells.

**Tests.** `refuse_receipt_id_with_an_unquoted_thousands_separator` and
`refuse_unquoted_thousands_separator_in_each_numeric_column_of_a_book`; both failed before the fix.
