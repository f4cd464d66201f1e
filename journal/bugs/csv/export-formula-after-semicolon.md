# An export did not escape a formula after a semicolon

Found by a model that tested the clerk's commands.

- **Symptom:** Split at semicolons by a CSV parser, the row with the grade `US No. 2;=1+1;dry` had
  two cells `=1+1`.
- **Cause:** `escape_text` examined only the start of the text. Quotes do not help, because such a
  reader sees them inside a cell.
- **Fix:** A formula after a semicolon, tab or line break gets an apostrophe too, which an import
  removes.
- **Test:** `escape_formula_after_any_separator` in `crates/book/tests/files.rs`.
- **Cost:** Such a cell shows the apostrophes.
