# Rows above the header were dropped

Found by a model that tested the clerk's commands.

- **Symptom:** For sheets that were sorted together with their headers, `import` issued 500 of 540
  rows and `transfer-file` moved 0 of 9. Both exited with 0.
- **Cause:** `Table::parse` discarded the lines before the header without examining them.
- **Fix:** The file is refused if such a line fills more than half of the required columns, at least
  one with a possible account id.
- **Test:** `refuse_data_rows_above_header` in `crates/book/tests/files.rs`.
- **Cost:** A title of that form, such as `Sales,2026` above `receipt_id,to`, must be deleted.
