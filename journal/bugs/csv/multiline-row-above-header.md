# A row with a line break above the header was skipped

**Finder.** A model that tested the clients.

**Symptom.** `transfer-file` exited with 0 and left that receipt.

**Cause.** Each line above the header was read by itself, so neither half looked like a row.

**Fix.** A whole record is read from the start of each line.

**Test.** `refuse_row_with_a_line_break_above_header` in crates/book/tests/ambiguous_rows.rs.
