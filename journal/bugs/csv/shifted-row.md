# An unquoted thousands separator shifted a row

Found by a model that tested the clerk's commands.

- **Symptom:** `import` read a row that ended in `25,401,` as 25 kg in pledge to account 401, and
  exited with 0.
- **Cause:** `Table::find_layout_error` skipped empty cells before it looked for surplus ones.
- **Fix:** A row with more cells than the header is an error. This holds even if all rows have that
  count, because all of them may be shifted.
- **Test:** `refuse_row_with_more_cells_than_header` in `crates/book/tests/files.rs`.
- **Cost:** A file whose rows end in a separator that its header lacks is refused.

## Rows that omit their trailing empty cells

- **Symptom:** Without the last comma, `25,401` was still read as 25 kg in pledge to account 401.
- **Rejected:** Refusing short rows. It refuses files that have one meaning, and misses a file whose rows are
  all shifted, as with truckloads in kilograms.
- **Fix:** Each row is also parsed with adjacent unquoted cells joined, and is refused if that gives another
  valid entry. A quantity is always joined if that gives thousands groups. Other values are joined only if a
  short row shows that the file omits cells; otherwise no file could have two adjacent columns of text or ids.
- **Tests:** `refuse_shifted_row_that_omits_its_trailing_empty_cells`, `refuse_shifted_text_and_ids_beside_short_rows`
  and `read_adjacent_cells_that_have_one_reading`.
- **Cost:** A correct row with 25 t in pledge to account 401 is refused too if those columns are adjacent and no
  required one follows. The documented order of columns, and that of an export, has the unit after the quantity.
- **Gap:** A model that tested this fix shifted a row with a price in an ignored column. Such columns are now joined like a
  quantity: `refuse_row_that_an_ignored_column_shifts`.
- **False refusal:** The same model saw a time of day absorb the next cell. It now does so only after a comma, which can
  start a fraction of a second: `read_no_pledgee_as_part_of_a_time_of_day`.
- **Currencies:** Another model that tested the clients moved grain to account 401 with `$5,401`. A sign or currency
  before the digits no longer hides the number: `refuse_row_that_a_value_with_a_currency_shifts`. Taking any text for one
  refused `PO-7731,43`, as a model that attacked the fix found, so only common codes count: `read_code_before_an_account`.
- **Other currencies:** That list missed `MXN 5,401` and `5,401 USD`, as the next attack showed. Any three capitals and any currency
  symbol now count, also after the digits: `refuse_row_that_a_currency_suffix_shifts`. So `LOT 12,401` is refused too.
- **Included columns:** The same model shifted a pledgee with one. It is now joined if a standard value follows, so that
  `14,56` in two final columns stays valid: `refuse_row_whose_included_column_shifts_a_standard_one`.
- **Open:** The false refusal under "Cost" has no fix, because the valid row and the shifted one are the same bytes.
  `read_quantity_before_a_pledgee_of_three_digits` is expected to fail.
