# A `To:` line was taken for the header

Found by a model that tested the commands.

- **Symptom:** `transfer-file` refused a file with `To:,Prairie Bank` above its header, for an
  unknown column.
- **Cause:** The header was the first line with every required column, and a transfer requires only
  `to`.
- **Fix:** A header needs two known columns.
- **Test:** `skip_addressee_line_above_header` in `crates/book/tests/files.rs`.
- **Cost:** None.
