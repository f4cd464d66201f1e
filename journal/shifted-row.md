# An unquoted thousands separator shifted a row

Found by a model that tested the clerk's commands.

- **Symptom:** `import` read a row that ended in `25,401,` as 25 kg in pledge to account 401, and
  exited with 0.
- **Cause:** `Table::find_layout_error` skipped empty cells before it looked for surplus ones.
- **Fix:** A row with more cells than the header is an error. This holds even if all rows have that
  count, because all of them may be shifted.
- **Test:** `refuse_row_with_more_cells_than_header` in `crates/book/tests/files.rs`.
- **Cost:** A file whose rows end in a separator that its header lacks is refused.
- **Limit:** A shifted row that also omits its trailing empty cells is identical to a valid row.
  Only `--expect-total` detects it.
  No fix was tried: refusing short rows would refuse valid files too. The test
  `refuse_shifted_row_that_omits_its_trailing_empty_cells` is expected to fail; it reads `25,401` as 25 kg
  in pledge to account 401.
