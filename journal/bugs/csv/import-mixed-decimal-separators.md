# A dropped digit turned a thousands separator into a decimal one

Found by a model that tested the clients.

- **Symptom:** Among values such as `25,401.2`, the cell `25,40` was issued as 25.4 kg.
- **Cause:** A cell with one valid reading was not compared with its column. Such a cell also made
  every `25,401` of a column a decimal.
- **Fix:** Cells with the rarer separator are refused, and all of them in a tie. Between commas as
  delimiters, a decimal comma is inferred only from a value that also has a thousands point.
- **Test:** `read_number_only_if_its_column_makes_it_unambiguous` in `crates/book/tests/files.rs`.
- **Cost:** A column that mixes separators must be corrected. Some files with quoted decimal commas
  need `--decimal-separator comma`.
